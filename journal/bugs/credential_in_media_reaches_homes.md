# A source's token inside media files reached every home

**Found by** a model tester of the clients.

**How it showed.** A private source repeated the publisher's token in an `emsg` box, or in the licence URL of a `pssh` box. `publish` exited with 0, and a gateway served the token.

**Cause.** Only files that are text were searched.

**Fix.** Every fetched segment and part also has its metadata searched: an MP4's boxes beside its samples, a track of events, and ID3 tags in packed audio or across a transport stream's packets. Searching all bytes was rejected, since a secret of four letters stands in 4 GB of video by chance.

**Cost.** Most segments have no such metadata, and cost one walk over their boxes or packets. Of the tokens that the source lists, only a segment's own is looked for. Text inside pictures' samples, or in a segment that is encrypted whole, is not seen.

**Tests.** `SourceSecretsTest.aSegmentIsRefusedIfItsMetadataRepeatsAToken`, and the script of this name in `tools/known-issues/fixed`.
