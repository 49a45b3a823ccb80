# Enrolment and receipts took central over the cap (K85, K133)

**Found by** the manual, which left them out of the promise, and shown [with placement](placement_passes_cap.md).

**How it showed.** With twenty enrolments a second beside a full cap of 2 Mbps, a firewall counted 2.15. With the fix it counted 1.73, in one run.

**Fix.** Control and ledger replicas count those bytes, control's TLS handshakes included, and every 0.2 s charge them to the origins by their shares. An origin leaves as much unused over the next half second.
Under 0.05% of a second's share is saved up, so a quiet fleet causes few calls.

| Not chosen | Why |
|---|---|
| Pacing enrolment within control's share | Under a small cap a replica would enrol a home every 3 s, and each refusal costs a handshake, which is most of the bytes |
| A rate that fades, as placement has | One home's enrolment would cost 25 times its bytes |

**Cost.** Content gets that much less under a full cap. As with placement, the charge is up to half a second late, and all three together take at most half of a share.

**Left,** until [egress was reserved](../reserving-egress.md). A model tester of the servers found that nothing is charged while a replica cannot reach the origins (`cut_control_enrols_past_cap`). Nothing was built for that. A replica cannot tell a cut from dead origins, so the choices are [those for placement](placement_passes_cap.md): half the cap unused whenever a replica is down, or no enrolment and credit while origins are. Sending the charge by way of schedulers would cover only a cut that spares them.

**Test.** `DuesTest`, written with the fix, and the script, which was a known issue.
The test failed with an origin that ignores its dues, and with a ledger that charges none. It was blind to handshakes, which are most of the bytes: it passed with those uncounted. It now fails then too.
