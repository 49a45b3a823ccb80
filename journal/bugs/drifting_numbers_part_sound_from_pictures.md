# The sound's lead in numbers was taken for time that the pictures had missed

**Found by** a model tester of the live publisher's fixes. It came with [one seam for a ladder](../one-seam.md), and no release has it.

**How it showed.** Plain ffmpeg, with key frames 2.4 s apart and `-hls_time 2`. After a minute the sound was five numbers ahead. A restart then put 10 s of gaps in the pictures, and a takeover repeated 12 s of them.

**Cause.** `LiveSeams` took any playlist with segments of about one length, and the same start, to be ahead because it had had more of the programme.

**Fix.** Whenever pictures take the newest segment that their encoder lists, they note whether sound or subtitles are more than two numbers ahead. Pictures that are up to date have missed nothing, so they do not make up for that lead at a seam. The run's note passes this to a successor.

**Rejected,** by reasoning. Comparing segments' lengths misses 2.002 s against 2 s, which drifts by a segment in 33 minutes. Comparing whole lengths needs a common start, which a sliding window that was joined late lacks.

**Cost.** Pictures that really run more than two segments late all the time keep their own numbers at a seam, as in 0.7.0. A lead of one or two is still filled.

**Tests.** `OneSeamTest.soundThatIsCutShorter...` and `norDoesItRepeatThemAtATakeover`.
