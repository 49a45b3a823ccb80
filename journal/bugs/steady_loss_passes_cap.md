# steady_loss_passes_cap

**Found by** a model tester of the fix for [lossy_enrolments_pass_cap](lossy_enrolments_pass_cap.md), with that case's other trigger, which I had not run.

**How it showed.** Where control's large packets were all lost, 30 enrolments a second took central egress to 2.56 Mbps under a cap of 2, again and again.

**Cause.** Retransmissions were charged only once they had gone. Handshakes filled a second's reservation, their retransmissions came on top, and a second later the debt was forgotten.

**Fix.** `LossSurcharge` adds to each handshake and reply what its like have lately cost in retransmissions. Those are still charged as they go.

**Cost.** Under loss, retransmissions count twice, so the cap is not filled: that run sent 1.29 Mbps of 2, and 1.37 in its busiest second. Without loss nothing changes.

**Tests.** `LossSurchargeTest`, and the script in `tools/known-issues/fixed`, which alone shows the whole.
