# A fleet that gets no answers

**Problem.** After all schedulers restarted, homes sent six times the usual for good, and no request had sources: [`restart_outlasts_its_flood`](bugs/restart_outlasts_its_flood.md). Its machine takes 2.5 times the usual, and delivers less as it is sent more, down to nothing at five times.

Each sender had a back-off, and none was long. A home could ask every 2 s for good, where it asks once in 25 s or more in calm, and every new pool had six to eight asks for free. A box repeated its hello every 6.4 s at most, and went to another shard after two losses.

## The rule

Pauses grow while a home gets no answers, **up to the pace of calm, which its shard has told it beforehand.** Nothing new is sent for that.

| | Pause | Longest |
|---|---|---|
| Asks, probes for the edge and knocks, of all a home's pools: `Silence` | After 2 s, half of the time for which it has tried in vain | Two standing turns, which is 25 s from 12,500 homes an origin. It is 25 s too for a home that has never been answered. |
| Hellos, joins and beats: `Membership` | Doubles | One beat: 4 s up to 240 boxes a shard, and 25 s from 1,500 |

An answer undoes one step, and not all. A box leaves its shard for silence only if it has heard nothing of it for a beat and a half, and each try at another shard closely follows one at its own.

## Tries

The case, once each, on a machine at a load of about 200.

| | Most offered, in times the usual | Most undecided | Back after |
|---|--:|--:|--:|
| 0.7.0 | 7.5 | 100% | Never |
| Those pauses, ended by any answer | 4.8, for 75 s | 67% | 110 s |
| That, and a box that a viewer warns of a restart checks within half a beat, not a second | 4.9, for 55 s | 48% | 99 s |
| **That, and an answer undoes only one step** | 4.2, for 10 s | 12% | 42 s |

**The wrong guess was that the longest pause matters most.** With it alone the flood stood just under the point where nothing gets through. A tenth of the datagrams were still answered, and each answer began a new series of six to eight quick repeats.
So what is offered is the floor plus that many times what is delivered, and a flood feeds on the very answers that should end it.

The last row's boxes and viewers were changed together, so it is not known what each gained alone.

In `UnansweredFleetTest`, with real homes in virtual time:

| | 0.7.0 | Now |
|---|--:|--:|
| Datagrams from 3,200 boxes whose shards are dead, in times those of calm | 3.8 | Under 1.1 |
| Of those boxes, back 120 s after a restart, on a machine like the case's | 3% | Over 90% |
| Their joins at another shard than their own, after a restart at 50% loss | 1,964 | About 370 |
| Asks of 20 viewers in 100 s without any shard | 910 | 60 to 100 |

## A test that the new draws failed

`AdviceTest` cuts a home off for 8 s, and expects its top rung back 16 s later. It failed, though no ask had been held back. The home had taken the cut for a jam, which is held for as long as it has lasted, give or take a half. We ran it on 60 other draws.

| | Passed |
|---|--:|
| With no pauses for silence | 49 |
| With them | 52 |
| That, and a player's request asks again at once (not kept). Each further overdue ask prolongs the jam. | 38 |
| **Or a jam is cut short if the first answer after silence meets no queue** | 55 |

The gain is small beside the noise, and the test can still fail by chance. Taking out the longer wait for each unanswered ask did not pass it, and was not kept.

The test of the known issue about standing turns passed by chance too: all ten of its stranded viewers got a turn with 600 homes, and none to six with five other sizes. It now takes three sizes. That issue is as open as before.

## Not built

- **A shard's "not before".** The datagrams are lost before its socket, so it cannot know that it is flooded, and its word would reach a tenth of the homes. A shard that does see its queue already says so in each answer.
- **One longest pause for all fleets.** A town would wait 25 s for a scheduler that has nothing to do.
- **A pause for each shard.** A home would send as many times more as it knows shards. With one pause for the home, a relay that insists at its dead shard would keep the player from the others, so each server gets two tries for free.
- **Deleting `Search`'s allowance and pauses.** They also pace asks that are answered with too few boxes, which silence does not cover.

## What it costs

After an outage of all its shards, a home finds them again within half of the outage, and within its longest pause.

| After the shards are back | 0.7.0 | Now |
|---|--:|--:|
| 40 boxes lend again, after 120 s without | Within 8 s | Within 8 s |
| 10 viewers play again, after 200 s without | From their second request | The same |
| A viewer of a large fleet asks again, after a minute without (by arithmetic) | Within 2 s | Within 31 s, 13 on average |
| A box of a large fleet, likewise | Within 8 s | Within 63 s, 25 on average |

The last two also hold for a home whose own line was down. It asks at once if it hears a box or an origin, but after 100 s it has no grants, and so hears none.
A restarted shard of over 360 boxes gets those that viewers warn after half a beat, where it took a second.

## The generator

Its boxes run `Membership`, and its viewers now run `Silence` before every ask, the first of a need too. Their asks are padded like a home's, without which answers leave out the spacing. Its probes and its boxes' asks are still never held back, which is harder than real homes. [Its polls are gentler](whole-fleet.md#the-third-run).
It sends no knocks and no bids. The fix has not been run in a drill of real homes.

## The three storms

`three-storms-small` in the simulator, as refused / downgraded per 100,000. One refusal is 0.7. The later build has all else that was fixed in the cores since the release.

| Seed | 880101 | 880102 | 880103 |
|---|--:|--:|--:|
| 0.7.0 | 1.4 / 6,606 | 3.6 / 6,486 | 2.1 / 6,638 |
| Now | 0.7 / 6,456 | 0 / 6,350 | 1.4 / 6,416 |

The median start took 564 to 593 ms before, and 581 to 591 now. The case was run again on the final code, and was back after 43 s.
