# A binary SCTE-35 cue reached players empty

**Found by** a model tester of sources.

**How it showed.** A private MPD's event had its cue as base64 text, and players got the event without it.

**Cause.** A cue was known by its child elements, and not by its stream's scheme.

**Fix.** Under an SCTE-35 scheme, base64 text, `messageData` and `contentEncoding` pass.

**Test.** `SourceSecretsTest.aBinaryCuePassesUnderItsScheme`, seen to fail first.
