# Where watchers go on after a leap

## Problem

Each playlist's watchers went on at its own newest segment. Random broadcasts showed three wrong answers of that:

- A leap between two rungs' turns gave one moment under two counts of discontinuities. Seed 21 had held in 0.7.0, which made no second leap to join a past.
- After a leap from an old index, the newest segment could be one that they had had.
- A playlist with nothing new gave them the old index's text, which was behind their own.

## The rule

**Watchers go on at the first moment that they cannot have had in any playlist, and keep what they have until then.** The whole playlist is published at once, so no recording waits for this.

| Question | Set aside | Chosen |
|---|---|---|
| A rendition that was behind | Give it the missing segment under its old number first. A rival may have used that number. | Its watchers pass over that segment. A join can choose its time, so it waits until the renditions are level, for half a segment at most. |
| Whether the newest segment was had | Wait until one is seen to appear. That costs every standby up to a segment more. | It counts as had if its file is over a segment and a quarter old. A standby's is younger, and a publisher that leaps from its own last index knows. |
| Until they can go on | List nothing until then: a dead encoder's last segments would never be published. A gap: hls.js shuns that rung. 503: players give up. | The index says that the sequel is waiting, and a gateway that has a later index of the earlier edition goes on serving that. |

**Cost.** Watchers may miss a segment that they had not had. The recording has it.

## A wrong guess

That a file's date could be believed as it is. One test's files are dated 1970, and its watchers waited for a further segment. The date now has to be near the adopted index's, as at any takeover.

## What is left

- A fetched source's dates are not used, so its newest segment may still come twice.
- An MPD's leap still begins with the newest segment, whatever its age. Players go by time there, and do not play it again, but its entry moves to another period.
