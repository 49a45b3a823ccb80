# One gate for every live edition

## Problem

Two cases replaced a finished recording by a stub, with exit status 0. Eight paths listed a live edition, and only three looked at what they replaced, each in its own way.
Reading them for the same mistake found three more: a paused publisher that wakes on old disks, a plain start on an encoder that died, and a channel that ends between a start's two looks at it. The first two were then shown in tests.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Copy the plain start's guard into the standby | Mends one case, and leaves the other paths. |
| Control refuses any successor of an ended edition, unless told otherwise | Control hears of an end up to 5 s late, or never while it is away, and cannot compare recordings. |
| Compare both indexes at every listing | Costs as much as the event is long, in a takeover, and needs the very index that may be out of reach. |
| **Each path states its ground, and one gate checks that against the channel as it is now** | Chosen. A new path cannot list without choosing a ground. |

## The grounds

| Ground | Passes |
|---|---|
| Another event | Always. The encoder was seen to make a segment, or was compared with this very recording. |
| Contains the recording | In place of that edition only |
| Takes the channel for unfinished | Unless an origin has its end, or control knows of one and a keeper is away |
| The same, but it drops what it could not read, for an encoder that nobody saw run | Only if every keeper answers as well |

Control's word alone was the first plan for the standby's case. But an origin can die within the 5 s before control asks it, so the last ground has to do without.
If every keeper answers and none has the end, that recording is lost already, and the encoder may finish the event.

## When a finished encoder has another event

It shares no picture with the recording, and its last segment is not dated within the recording's time on air. Sound and subtitles prove nothing, since two events can be equally silent.

Refusing every finished encoder was simpler, but 0.7.0 publishes the next event that way. Refusing all that are older than the recording's end would refuse packages that were made beforehand.
A threshold, such as half of the pictures, was dropped too: a stub with one published segment and two more is the same bug.

A rerun that completes a recording [hands its time on air on](bugs/spare_replaces_completed_recording.md).

## What is left

- By reading only: a past that was joined from an earlier programme does not count as time on air, so a spare that stopped within it passes for another event.
- A finished spare with nothing in common still replaces the recording if its source gives no dates, or its files were copied without theirs.
- A recording still gives way to an encoder that goes on making segments, or to other manifest names, as the manual says.
- If control has not heard of an end, and its only keeper is away, a publisher that saw its own encoder run can still leap over it.
