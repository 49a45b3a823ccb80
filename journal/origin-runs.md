# A publisher knows origins by their runs

## Problem

An origin that has restarted may have an old disk, which hides a takeover. If all had restarted, the publisher needed a new edition from control, and [leapt](counted-standbys.md) if the edition had ever had a standby.
So a routine restart [dropped an event's past](bugs/needless_leap_drops_event.md), or [froze the channel](bugs/origin_restart_needs_control.md) while control was down.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Vouch after a clean stop | A copy of a disk is most often made after one. |
| Vouch if the disk has the publisher's last index | So has a copy from just before the takeover. |
| Control records each claim | A takeover would need control. |
| Keep the past, and leap only after it | A playlist's numbers have no holes. |
| **Each run has a random id, and a clean stop passes it on to the next** | Chosen. The overtaken publisher is the one witness that no disk can set back. |

The publisher learns runs from its probes, and names them in each upload. A run that is not named refuses it. Learning them from the replies was the first plan, but a reply can be lost: that run would then vouch and grant a claim, unknown to the publisher.
`KnownRuns` has the argument.

## What is left

After a crash or power cut of every origin, a disk looks exactly like a copy made during the same run, before a claim. Only control can tell that the edition had no standby, so that still takes a new edition, and a leap if it had one that cannot [say that it never claimed](bugs/crash_with_standby_drops_event.md).
So does a first restart from 0.5.0, which leaves no record, and a takeover between the restart and the next index.
