# No earlier publisher undoes a removal

## Problem

A publisher noticed `unpublish` only by missing its own edition. Three cases caught one that had none: it was starting, waiting for control, or standing by beside a recording. Each then found the name free.

## Options

Only the last was built.

| Option | Why not, or why |
|---|---|
| Give each waiting state an edition to miss | The next state is forgotten in turn, and there is a race between the look and the listing. |
| `unpublish` erases drafts, as `purge` does | Misses a publisher that takes its id afterwards, as all three did. |
| Compare the tombstone with the one first seen | Misses the publisher that control had yet to answer. |
| Compare dates at every listing | A leader whose calendar was an hour ahead would block the name for an hour. |
| **The publisher's start is one of control's stamps, and goes with every listing** | Chosen. Stamps only rise, also across restores. |

## How it goes

At control's first answer the publisher takes the highest stamp of any tombstone, or the era's if that is higher. If a tombstone is dated within its own lifetime, it takes the stamp before that.
It measures its lifetime on its monotonic clock, back from control's calendar, so its own calendar plays no part. The reply's delay counts as lifetime, so in doubt the removal wins.

Control refuses a listing whose name has a later tombstone, as it applies the command. The publisher also sees the tombstone in the directory, and exits with 0, so that a supervisor does not start it again.
Dates and the refusal begin with format 4 of the log. Until then a publisher that had control's answer before the removal still exits by itself.

## What is left

- A publisher begins once its JVM has started, and has read its arguments.
- For one that control had yet to answer, a change of leader can hide the removal if the two calendars differ by more than its wait.
- Publishers of 0.7.0 state no start, and are not refused.
