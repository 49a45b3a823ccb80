# An origin that was moved while its host was off took its old share back when the host booted

**Found by** a model tester of the fixes to restores. This also covers two remainders of [an earlier fix](moved_origin_doubles_share.md): a firewall's reset, and a one-way cut.

**How it showed.** A site with an origin and most witnesses was cut off, and the origin's host was off. The operator moved the origin with a true `apply --stopped`. The old
host booted, and three origins sent 26 to 29 Mbps under a cap of 20.

**Cause.** An origin starts without control if most witnesses know nothing newer. That is safe for a lowered share, which stays held until most witnesses have it. A move
passed the share on at once.

Control also guessed whether the old process had stopped. A refused connection counted as proof, though a firewall sends the same. So did the origin's own word that it
followed control, which is some seconds old.

**Fix.** A move now lowers the share to nothing and keeps it held. The new address confirms it like any lowered share, once most witnesses have that version. The entry is a
new one, `ApplyMoving`, so stored logs replay as before. The guesses are gone: every move of an origin takes `--stopped`.

Probing the port for homes as well would have passed the firewall's test, but not a firewall that rejects everything from control.

**Cost.** Scripts that move an origin need the option. The new origin sends nothing for about 2 s, or for as long as most witnesses are away. A move is refused while a
replica of control runs an earlier release.

**What remains.** The witnesses are those of the new `cluster.toml`. If the operator also replaces most of them and leaves the old ones running, cut off, an old origin
that boots among them is a cluster of its own, and nothing can reach it.

**Tests.** In `ControlServerTest`, `aMovedOriginHasNoShareUntilMostWitnessesKnowOfTheMove`, `anOriginThatSaysItFollowsControlMayBeCutOffAllTheSame` and
`anOriginBehindAFirewallThatResetsControlIsNotMoved` were seen to fail first. `anOriginThatMayStillBeServing...` no longer expects a refused connection to be enough,
and `InForceTest.aServerThatIsNoLongerListedIsUnwellAndNamed` gives the word. So do adapted copies of `moved_origins_freeze_live` and of `moved_origin_doubles_cap`'s control.
