# A live segment that was listed too soon was served cut short

**Found by** a model tester of the known suspicions.

**How it showed.** An AES-128 segment was listed with 64 KiB of it written. A player got those, of 188,016 bytes, with 200.

**Cause.** A file was waited for only if it ended inside a packet or box, which ciphertext hides, and only until the next was listed.

**Fix.** `Unfinished` decrypts the file and wants its padding. Without the key, it wants a size that padded packets can have, once three in a row have had one. A file whose timestamps fall short of its duration waits too, while it is the newest. The wait lasts until the file has stood still for two segments' time.

**Test.** `GrowingFilesTest`, seen to fail first for each of six pauses.

**Failed try.** Reading a new key for this check asked the source for each key twice. So the first segment under a new fetched key has only the check of its size.

**Cost.** Each live segment is decrypted and scanned once more. A packager whose files never look finished runs up to one segment later. Making gaps of such files would have stopped its channel.

**Still open.** A file without known framing shows nothing. An MP4 [now does](shaka_low_latency_is_cut_short.md).
Up to the moment that it grows, such a file cannot be told from a finished one, and it may grow at any time, so no wait is enough. Its rest cannot be put on the track afterwards, since the next sequence number is signed and out.
`StandbyTest.whatAFileGainsAfterTheNextWasTakenIsOnItsTrack` had been made to pass by dropping that demand. It is back, and expected to fail.
