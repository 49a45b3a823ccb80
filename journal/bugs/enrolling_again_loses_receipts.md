# enrolling_again_loses_receipts, reenrol_loses_receipts, lost_epoch_blocks_receipts

**Found by** two model testers, of the ledger and of keys.

**How it showed.** A box that was off through a key's retirement enrolled again, as the manual says. The ledger rejected its 40 unsent receipts as forged, and the
box deleted them. If their key had been lost with all servers, the batch got no verdict at all, and nothing that the new id earned was ever sent.

**Cause.** `Outbox` loaded every stored receipt and sent it under the present id, oldest first. Enrolling overwrote `identity.spare`, the last copy of the old key.

**Fix.** Enrolling keeps the spare as `identity.former-ID`. Each former id gets an outbox of its own, which claims its receipts with its own key and holds up no other.
The file goes at the first start that finds none left. Naming the box in a batch would have changed the wire, and reached the wrong group.

**Cost.** Receipts under a key that is lost for good stay on the box, which asks about them every 10 to 20 s. Those of an id whose spare is gone too stay unsent.

**Tests.** `HeldReceiptsTest.aFormerIdIsCreditedItsOwnReceiptsAndOneWhoseKeyIsLostHoldsUpNobody` and `IdentityFileTest.enrollingAgainKeepsTheFormerKeyWhileItIsNeeded`.

A box that keeps its id can also [hold a receipt under the lost key](lost_key_blocks_outbox.md).
