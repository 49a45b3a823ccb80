# Leads that testers of 0.6.0 left

None of these was shown to repeat, unless it says so. Those that were settled have entries in [bugs](../bugs).

| Part | Lead | From |
|---|---|---|
| Elections | With the growing timeout, failover took up to 7.2 s after leaders' short pauses, and a cut-off leader called itself leader for 12.6 s. With 0.9 s of delay each way, control needed 24 s, and the ledger had no leader after 30 s. | One run |
| The cap | Three origins under 6 Mbps refused two homes of 1.6 Mbps 3 times in 35, and one origin never did | One run |
| Records | `record_run.py 2711 150 mixed` broke 6 rules of 41 at a3ffbe06, five around a stall of the whole machine; one home did not regain the top rung. `702 170 live`, with garbled datagrams, broke two at ccaf7ef0: leases of up to 4.6 s, and six refusals. Both ran at loads up to 300 or more. | One run each |
| Live edge | A restarted shard believes an old edge for 1.25 segments. `Pool.askOriginForEdge` asks only the origin of the root's pass. | Reading |
| Choice of origin | A home stays with an origin that has no lease, or is slow but not silent | Reading |
| Sources | Where a name's servers differ in their ETags, a change of address can refuse a package. A harmless `auth_mode` counts as a credential, also with the `--public-urls` that the refusal advises. | Seen; reading |
| Recordings | A remake of a clock-numbered MPD lacked one of 151 files. `--standby` does not resume a remake. | One run; reading |
| Publisher | A stored ad that recurs may pass for the last segment after an outage. A standby forgets that a ladder is unfit to mix. Rungs counted discontinuities differently when encoder and publisher restarted together. | Reading; the last seen once |
| Players | Video.js stalled when its box died, despite a fallback. It was not compared with two web servers. | Four runs |
