# What the library lists of a hole

**Problem.** After a late start or a leap, a publisher sends the edge first and the past later. An application goes on after its last key, so it crossed whatever had yet to come: 11 segments in one run, and 46 in another.
A program that follows the manual of 0.7.0 has to get this right unchanged, so a new return type was no option. The options were weighed by reasoning; only the chosen two were built.

| Option | One that was watching | One that tunes in | One that starts from the beginning |
|---|---|---|---|
| End the list at the hole | Waits, and misses nothing | Starts hours behind after a late start | Right |
| List only what follows the hole | Loses its last key, and skips | Right | Lacks the past |
| List a key that stands for the hole | Waits, unless it repeats that fetch for good | Right | Right, with the same risk |
| **List the keys that the segments will get** | Is refused until each comes, as a player is | Right | Right |
| **Give each application the side of the hole that it was on** | Waits | Right | Gets what an MPD's players get |

A playlist reserves sequence numbers for its promises, so it gets the fourth. They are counted back from the next segment on the track, which needs no new note, and so works for a publisher of 0.7.0.
An MPD's late segments go on the asset track, under numbers that nobody knows beforehand, so it gets the fifth. `ViewerClient` remembers its last list for that.

**A wrong guess.** Promised keys were to be ordered with the others, by edition and number. A successor that has sent nothing of its own would then have had them listed after the edge. They are placed by their playlist, as a file's rest is.

**A step back, which the random broadcasts found.** A playlist and an MPD that get out of step may each put one file on their track. The second place used to replace the first in the index, which hid that. Once each airing kept its piece, 12 of 700 seeds had a list that went back or repeated.
`LiveOrder.withoutCopies` plays such a file at its first place. Sharing that place in the publisher would be better, but not enough: a past that is read late still lands behind what the MPD has sent.

**The order is now the manifest's.** `withoutCopies` mended one way in which a track's numbers are not its order, and 16 of 2,000 seeds showed five more: a playlist and an MPD that land apart at a takeover, a past that is read late around an ad,
segments that a successor or a leap places again, and those that a join cuts. All are right in the manifest. So unless the numbers are plainly in order, the list is the track's playlist, or else its MPD, after whatever has left that.
That deleted `withoutCopies` and the placing of assets. Files that have left keep the order in which the application had them. It costs reading the pages once, also for an event whose encoder has used names again.
One that has just tuned in may still find a copy among the files behind the window.

**What is left.**

- A promise that becomes a gap, or that a successor has to put on the asset track, loses its key. An application whose last key that was goes on at the newest, and can tell that it has.
- So does one that had segments which a leap's old index lacks (N20). Keys carry no times, so the library cannot say where such a one should go on.
- Promises more than 50,000 segments before a late start have no numbers, and are listed only once they are read.
