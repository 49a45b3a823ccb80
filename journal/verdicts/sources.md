# Verdicts: sources and packages

| Id | Verdict | Evidence |
|---|---|---|
| K27, replaced with the same size and sample | Fixed, where the source gives versions | `SourceBytesTest.aFileThatIsReplacedUnreadIsRefusedThoughItsSizeAndSampleStay`. [Entry](../bugs/old_playlist_new_segments.md) |
| K27, replaced between manifest and sizes | Fixed | `SourceBytesTest.aPackageWithoutKeysWhoseManifestsFollowItsSegmentsIsRefused` |
| K27, half replaced before `publish` began | Impossible in general | Every answer is that of a package at rest that was spliced from two encodes, which is legal. The title has what the source gives its own players. [Entry](../changing-sources.md) |
| K27, only a key's URL differs, under `--source-varies` | Impossible | A key that cannot be read cannot be compared. Without the flag it is refused: `SourceBytesTest.aPackageThatIsEncryptedAnewAfterItsPlaylistWasReadIsRefused` |
| K28, Latin-1, compressed, or a live rendition's first | Fixed | `FormatsTest.norIsAnyOtherAnswerThatIsNotWhatThePlaylistDeclares`, `MessagesTest`. [Entry](../bugs/message_looks_like_ciphertext.md) |
| K28, valid in its role; like ciphertext, with a segment's size; binary, as a key of sample encryption | Impossible | A sound source may send the same bytes. The README keeps the second. |
| K28, local files | Not reached | They are not judged. |
| K29, MP4 and low-latency DASH; the next is a later range | Fixed | `GrowingFilesTest`, `LiveFilesTest`. [Entry](../bugs/shaka_low_latency_is_cut_short.md) |
| K29, a file that looks finished and grows later | Impossible | Until it grows it equals a finished one, and any fixed wait can be outlasted. By then the next sequence number is signed and played. `StandbyTest.whatAFileGainsAfterTheNextWasTakenIsOnItsTrack` is still expected to fail. |
| K30 | Not a bug | Each flag vouches for what no reader can tell, and the default is safe: `HttpSourceTest.anAnswerThatMayHaveBrokenOffIsNotTakenForTheFile`, `LiveTimelineTest.norIsItIfTheEncoderKeepsItsInitialisationSegmentAndIsLateWithItsFirst` |
| K43, a fraction | Fixed | `MpdTimeTest`. [Entry](../bugs/fraction_misses_live_edge.md) |
| K43, a `SegmentList` drifts | Not reached | By reading, players get the times that the source states. |
| K43, a viewer returns; thumbnails | See [the gateway's](gateway.md) | |
| K44, `index` and `bitstreamSwitching` | Fixed | `SourceBytesTest.anMpdNamesNoFileThatTheTitleLacks`. [Entry](../bugs/template_side_files_missing.md) |
| K44, an unknown tag at a spliced window's head | Impossible | Before the first segment, a tag of the playlist and one of that segment are written alike. Keeping it would put an ad's cue on another segment. |
| K44, a dead backup stays listed | Not reached | The source's own top playlist lists it too, and it pages as frozen. |
| K51, K139 | Fixed | `SourceSecretsTest.aPrivateSourcesKeyIsCopiedOnlyIfAsked`, `soIsAPublicOnesSinceItsSourceMayAdmitThePublisherByItsAddress`. [Entry](../bugs/public_key_guarded_by_address.md) |
| K52 | Fixed, but for the README's row | `SourceSecretsTest.aCredentialThatTheSourceRepeatsReachesNoHome`, `norDoesAShortOneOrOneThatTheSourceGave`. [Entry](../bugs/session_token_reaches_homes.md) |
| K75 | Fixed for two slow stores | `ReadSharesTest`. Several more, one after another, can still take every search until their first reads end. [Entry](../bugs/two_slow_stores_stop_third.md) |
| K124, a detour; other ads, for `publish` | Fixed | [Entry](../bugs/passing_trouble_at_source_lasts.md). An origin's renewal of an in-place title with other ads was not reached. |
| K124, a URL works once | A playlist's: not a bug. A segment's: not reached. | `CdnTest.aPlaylistsUrlMayWorkOnlyOnce` |
| K124, the first address is down | Open | `SecondAddressTest`, expected to fail. The same entry. |
| K124, key hosts alternate | Impossible, if the key cannot be read | It looks like a new key. By reading, keys that can be read are compared. |
| K124, a second run of one package | Not reached | The earlier run fails [by design](../nonces.md). |
| K128 | As K27, K29 and K30 | |
