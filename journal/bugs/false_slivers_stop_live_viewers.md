# false_slivers_stop_live_viewers

**Found by** a model tester of the core, with a proxy that knew one box's key.

**How it showed.** One relay said that it held slivers 7 and 8 of a channel. Six of seven honest homes exited with 70: `no such range of chunks: 28 to 36`.

**Cause.** `Link` took a box's word on slivers for any reel. `Download` keeps a range within one sliver only for a film, since a channel has none, so this range ran from chunks into parity.
`SenselessValuesTest` sends such values, but the scripted transport took any range, where the real one throws.

**Fix.** A link of a channel has no slivers. The scripted transport now refuses what the real one does, in every test of the cores.

**Test.** `SenselessValuesTest.relaysThatClaimSliversOfAChannelStopNoViewer`.
