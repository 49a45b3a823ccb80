# How boxes hear of a revocation

**Problem.** The audit saw a revoked home play for 5.7 s more, to the end of its run. Grants last 100 s, and only servers knew of revocations.

| Option | For | Against |
|---|---|---|
| The shard tells the boxes concerned | At once | It books nothing, so it would have to tell them all |
| The scheduler tells the home | Tiny | Binds only honest software |
| All revoked ids as a part of the homes' directory | Complete | Up to 100,000 ids to every home at each change |
| **The last 128 in the signed head** | About 1.5 KB at most; binds boxes and the home, and covers what was read ahead | A large fleet polls minutes apart, and the grant's life is then still the bound |

Only the last was built. Earlier ids need no place, since their grants have run out, unless more than 128 are revoked in 100 s.
