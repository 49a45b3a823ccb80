# Leads about control in 0.7.0

Model testers left these from reading. Those that were reproduced are in [bugs](../bugs).

| Lead | Verdict |
|---|---|
| N8: two restores with two late servers drop a revocation or its undoing | It was of `Losses.itemised`, which stamps replaced. `RestoreOrderTest` draws such histories, with revocations and undoings, and merges them in any order. |
| N8: two short absences of control expire honest receipts | By reading, it cannot happen. The minute runs only while the ledger lacks the key and hears a control that awaits nobody. One poll then brings the key, which stays, so no second window follows. |
| A restore does not mend a second founding | It does, now that foundings have [eras](../founding-control.md). |
| A follower is stale for longer than a pause | [Fixed](../bugs/paused_control_lets_shut_out_homes_in.md) with the pause. |
| A backup that is replaced before any server has followed it is not merged | Nothing is lost: the file is the only copy, and restoring it later merges it. |
| A failed `control resume` leaves its cap with the leader | As with any command that times out, it may yet take effect, and with the cap that the operator stated. |
| Merged revocations can pass 150,000, and then refuse `--undo` of one box | Reproduced in `RevocationsTest`, and fixed from format 4 of the log on: the limit now holds back only revocations. |

## What each command concludes from a server that is silent, paused or older

- Every change is confirmed by one `Rollout`. Silent servers are named, and fail `set`, `apply`, `revoke`, `purge` and `suspend`.
- `control backup`, `control resume`, `titles` and each command's own look at the directory commit first, so a paused replica cannot answer them from an old state.
- Enrolment, older schedulers and the wait for homes had gaps, which are fixed.
- A starting server may take a stale follower's word that its directory is current, until its poll of that follower or of the leader returns. It was silent for the change, so no command has passed for it unnamed.
