# Leads that testers of 0.6.0 left

None of these was shown to repeat, unless it says so. Those that were settled have entries in [bugs](../bugs).

| Part | Lead | From |
|---|---|---|
| Elections | With the growing timeout, failover took up to 7.2 s after leaders' short pauses, and a cut-off leader called itself leader for 12.6 s. With 0.9 s of delay each way, control needed 24 s, and the ledger had no leader after 30 s. | One run |
| The cap | Three origins under 6 Mbps refused two homes of 1.6 Mbps 3 times in 35, and one origin never did | One run |
| Records | `record_run.py 2711 150 mixed` broke 6 rules of 41 at a3ffbe06, five around a stall of the whole machine; one home did not regain the top rung. `702 170 live`, with garbled datagrams, broke two at ccaf7ef0: leases of up to 4.6 s, and six refusals. Both ran at loads up to 300 or more. | One run each |
| Live edge | A restarted origin that is cut off dates its edge anew. `Pool.askOriginForEdge` asks only the origin of the root's pass. | Reading |
| Choice of origin | A home stays with an origin that has no lease, or is slow but not silent | Reading |
| Recordings | A remake or a rerun may never see the end, if a dead playlist's numbers are higher than the ended rung's (`LiveHls.diedBefore`). A source that is away for 15 s after the end leaves an unread past as gaps, until a rerun. | Reading |
| Publisher | A rendition that has never had a segment takes a new track at each takeover, of 253 | One test, with 249 of them |
| Players | Video.js stalled when its box died, despite a fallback. It was not compared with two web servers. | Four runs |
| Restores | With two restores and two late servers, `Losses.itemised` may drop a revocation that only the first brought. With two gaps, a late server's own `revoke --undo` is lost. | Reading |
| Sources | A spoiled connection uses up a read's one retry | Reading |
| Library | A short deadline may get `NOT_PUBLISHED` for a segment that `liveEdge` has named | Reading; three records had none |
| Records | At loads over 300, gateways were silent for 7.2 and 7.7 s, and a home that had just started got one `NO_SCHEDULER` | One run each |
| Boxes | A box can report good health a moment before it has written `box.json` | One run, which it stopped; not traced |
| Ledger | **All credit was lost** when `recover` was given beside a replica that had been started on `init`'s blank folder, with one disk empty and the survivor paused. That folder counts as data. The manual forbids using it again. | Seen once |
| Publisher | A finished ladder kept three gaps after its source had failed for 1 s. With both origins down and schedulers restarted, two segments got 503. | One run each |

## Settled without a fix

| Lead | Verdict |
|---|---|
| A remake of a clock-numbered MPD lacked one of 151 files | No bug, as far as it could be traced. For 300 s without a timeline, ffmpeg writes 150 files of pictures and 151 of sound, the last of 232 bytes. Its MPD ends at 300.0 s, and so lists 150. That was one run of ffmpeg alone; the remake was not repeated. |
| A standby forgets that a ladder is unfit to mix | No bug. It does forget, but a gateway mixes no segment that a publisher has inherited. `AutoStreamTest.aStandbyMixesOnlyWhatItHasComparedItself` passed before any change. |
| Where a name's servers differ in their ETags, a change of address can refuse a package | Stays, by reading. One change of ETag before a file is read is also all that shows a replaced file, as `SourceBytesTest.aFileThatIsReplacedUnreadIsRefusedThoughItsSizeAndSampleStay` has it. Trusting a new address would publish mixtures from any name that rotates. The refusal names both ways on. |
| `--standby` does not resume a remake | Open, and no fix was built. `HandoverTest.aStandbyFinishesARemakeWhosePublisherDied` is expected to fail. A standby that has just started cannot tell a remake that died from one under way, or from one that can never work, so each of its starts would upload the event again. |
