# An error text was published as video

**Found by** `journal/sources.md`, which knew it; a model tester of titles and origins wrote its case.

**How it showed.** A 200 with a plain or JSON error, or with nothing, was signed as a segment.

**Cause.** `Answer` needed markup, or JSON under a media name.

**Fix.** The caller says what it expects. A fetched segment of a sound or video rendition, or an initialisation segment with a media name, is an error page if it is text or empty. That holds live too, where it leaves a gap. Subtitles are known by their rendition, their extension or `WEBVTT`. Tests that served text as video now put a zero byte before it, and assert what they did.

**Test.** `SourceBytesTest.textIsNoSoundOrVideo`; `subtitlesMayBeTextOrEmpty` guards the rest. Live, `LiveCdnTest.anErrorPageLeavesAGapAndOneThatPassesDoesNot`.

**Cost.** None. A plain error text in place of subtitles or a key is not recognised, nor is one for a live segment without a media extension in a lone media playlist.
