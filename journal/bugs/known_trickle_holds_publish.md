# A source that trickled without a length held `publish`

**Found by** `journal/sources.md`, which knew it; a model tester of titles and origins wrote its case.

**How it showed.** A 4 MB segment came at 4 kB/s, and `publish` was still reading that one answer after 100 s.

**Cause.** An answer without a length had only to bring 2,000 bytes a second, for as long as it liked.

**Fix.** Its pace is judged by the bytes that the caller expects. Where nobody knows those, it gets the time that any other answer has: ten minutes, or 90 s live, where a segment may be sent as it is encoded.

**Test.** `HttpSourceTest.anAnswerWithoutALengthIsHeldToThePaceThatItsFileNeeds`, seen to fail first. The limit on an endless answer has none.
