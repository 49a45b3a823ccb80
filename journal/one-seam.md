# One seam for a ladder, and a past that only grows

## Problem

Each HLS playlist decided alone whether its encoder was the same, where to go on, and how to number and count that. Three mechanisms then reconciled them, each for one story: a count of restarts, a shared landing
after a leap, and a jump for a playlist that had been away. And each update decided anew whether the playlist was an event's. A model tester showed eight losses and wrong answers of this on real processes.
A trial of random broadcasts failed 158 of its seeds 1000 to 2499, and 149 of those broke a rule about seams, names or the past.

## Where the seam is kept

Only the last was built; the others were set aside by reasoning.

| Option | Why not, or why |
|---|---|
| Mend each story where it shows | That is how the three mechanisms came about. |
| State the seam in the index, and have every reader obey it | The gateway and the library already get the seam as text. No fault here was a reader's, and old homes would need the text anyway. It would have deleted nothing in them. |
| Read all playlists, decide, and then take from all | A fetched playlist may hang for a minute, and must hold up no other. Subtitles may be named ten seconds late. |
| **The first playlist to begin a run decides, and leaves room for the rest** | Chosen. `LiveSeams` knows every playlist's newest segment. The others join whenever they come, also under a later publisher. |

It replaced the three mechanisms and a branch of `LiveWindow`, but it is about 400 lines longer than they were. Most of that is for playlists that are not numbered alike, which HLS allows.

## The rules

- **The seam's number and count** are one above those of the foremost playlist. Those behind get gaps, with the length and discontinuities of the others' segments.
- **Numbers are shared only where they mean the same:** segments of about one length, and listings that end within two numbers. Counts are shared in any case. Sound that has [drawn ahead](bugs/drifting_numbers_part_sound_from_pictures.md) of running pictures keeps its own.
- **Pictures say whether it is the same encoder.** Subtitles, gaps and a slate that recurs follow them. Sound with equal bytes keeps its exact place, and passes the seam all the same. Behind an ad, the content before it is compared.
- **A playlist that returns with the others' numbers** gets no discontinuity, unless its timestamps have jumped. The others may have published that number already, and could no longer mark it.
- **A playlist is an event's until it is seen to slide,** and for good once it has said `EVENT`. `LiveWindow.room` is the one place where segments are dropped, but for a window that origins have lost.

## A playlist that was behind at a takeover

One discontinuity number, no loss and no repeat cannot all be had.

| Option | Result |
|---|---|
| All begin after the foremost, and the one behind has a gap | Built first. Random broadcasts at once lost a line of subtitles, which are nearly always behind. |
| All begin after the hindmost | Not built: every takeover would repeat a moment of the pictures, and the sound would still have its gap. |
| **Rungs begin together, and sound and subtitles where they stopped** | Chosen. Another rung has the moment that one lacks. The sound's discontinuity may then be a number earlier than the pictures', between segments of different encoders. |

## What each step gained

Of the trial's 158 failing seeds, with its own oracle:

| After | Pass |
|---|--:|
| Versions, promised keys, one seam, the pictures' verdict and the growing past, together | 97 |
| Dating the spare's newest segment by its file, and making up for a lag | 126 |

The first four were not measured apart. Of the 32 left, 11 broke rules of the library, of reruns or of retention. The project's own random broadcasts then took over: without parts and the library, 15 of their seeds 0 to 899 failed, before the last fixes.

## Wrong guesses

- **A restart of one rendition should always be marked.** The others then had the same moment under another count. Timestamps now decide, and without them there is no mark.
- **The foremost playlist has stopped too.** One that runs on has the restarted one's first moment already. A gap for it put that one a number behind, and counted its restart twice.
- **Sound that matches can lead.** It did so for the subtitles, under the first encoder's numbers, and they got 30 s of gaps.
- **A listing that begins at the next number is a restart whenever the playlist has never slid.** A window of one then restarted at every segment, and never slid.

## What is left

- Rungs get different numbers if their windows differ and all miss more than 32 segments, or if only a later one has parts of an unfinished segment.
- A restart of one rendition from its first number is marked by the others a segment late, if they are ahead of it.
- In DASH, a new period still begins where the shorter of sound and pictures ends, so the other's last segment is given again.
