# Work that cannot be paid exactly

**Found by** `journal/receipts.md` and a closing audit. None of the three has a script.

**A proof that comes too late earns nothing.** Half of the cause is gone: the ledger [credits a run's leases in any order](known_acknowledged_without_credit.md).
What remains is how long the two homes keep a finished transfer. The proof is the only evidence that bytes were verified, and it exists only in the holder's memory, so a holder
that is switched off or cut off for long enough always leaves one lease unpaid. Paying without it would let a box claim bytes that it never sent. The wait
[is now 30 s](late_proof_earns_nothing.md).

**`--stolen` expires the honest receipts that boxes still hold.** A receipt is two MACs, both derived from its epoch's master key. Whoever has that key makes the same bytes as an honest
scheduler and holder, and can enrol a box to send them. Nothing else records a lease, so no rule can pay one and refuse the other. Boxes that are online hand theirs in within
30 s. `LedgerClusterTest` shows the expiry on real replicas.

**Pay once exceeded playback by 2.4% on a starved machine.** It never exceeded the bytes sent. Bytes that a viewer verified and did not play are paid by design, and a starved
viewer abandons more of them; that is the likely cause, from reading only. The run was not repeated.
