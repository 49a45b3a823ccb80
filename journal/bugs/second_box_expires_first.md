# A second box, made from a copy, expired the first one's totals

Found by a model tester of credit.

**How it showed.** A running box's folder was copied, and `identity.json` deleted in the copy, as the manual says. Of 15.0 MB played, 1.75 and 3.75 MB were credited.

**Cause.** The new box kept the spare's key as a former id, and sent the copied totals. The first box's had grown meanwhile, only overlapped, and expired whole.

**Fix.** Deleting that file in a copy is the owner's word that the original is in use. So the copy deletes the receipts before it enrols, and the key goes with them.
An overlap also [no longer costs the rest of a total](../several-starts.md#totals). Dropping only the key, the first plan, would have left receipts held for ever.

**Cost.** A folder that was moved needs `--moved` before it enrols anew, or its unsent receipts go.

**Tests.** `CopiedFolderTest.aSecondBoxThatIsMadeFromACopyLeavesTheFirstItsReceiptsAndItsKey`; `ClonesTest.theRestOfATotalThatACopyHasClaimedInPartIsPaidLeaseByLease`.
