# A box of the first release lost its receipts by enrolling again

**Found by** a model tester of the operator's tools.

**How it showed.** The box was off through a key's retirement, and came back with the new program. It refused to start, enrolled again as the manual says, and its old receipts were never sent.

**Cause.** [The former key](enrolling_again_loses_receipts.md) is kept from `identity.spare`. That release wrote none, and the new one wrote it only once control had vouched for the key.

**Fix.** The first start copies the file as it is, still without a checksum. A box whose `identity.json` is deleted before the new program has ever started has no other copy.

**Test.** `IdentityFileTest.aFileWithoutAChecksumOpensAndIsLeftForControlToVouchFor`, which now goes on to enrol again.
