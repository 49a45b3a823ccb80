# DRM keys gained an IV after a restart

**Found by** a model tester of sources as they are in the field.

**Showed:** FairPlay, Widevine and PlayReady tags got `IV=`, which HLS forbids with `SAMPLE-AES-CTR`.

**Cause:** Renumbering added an IV to every key without one.

**Fix:** Publisher and gateway share one rule, `PlaylistLine.impliesIv`: only identity keys with `AES-128` or `SAMPLE-AES`.

**Test:** `LiveFieldTest.afterARestartDatesStayAndOnlyKeysThatImplyAnIvGainOne`.
