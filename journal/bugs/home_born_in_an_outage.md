# A home that started during an outage began titles on the lowest rung for 90 s

**Found by** `ChangingTitlesTest`, in seed 1138. That seed failed in the released simulator too, without changing titles: 8 of 32 requests were downgraded 40 s after the healing.

**Cause.** A thin list of boxes is forgotten after 30 s only if good ones came before it. These homes had restarted during the fault, so the thin one was all that they knew,
and with segments of 6 s their next list was 96 s away.

**Fix.** A thin list also counts as an outage if the home saw several boxes fall silent together within 30 s of it. Counting every first thin list as one was not chosen, since it would
also send homes to the top rung in a fleet that is always short.

**Cost.** Not measured on the large scenarios. Seeds 1 to 300 still pass.

**Test.** `ChangingTitlesTest`.
