# Sound that is cut longer than its pictures got gaps at a restart

**Found by** a model's reading of [the reverse case](drifting_numbers_part_sound_from_pictures.md), and then shown by its test.

**How it showed.** With ten segments of sound to fifteen of pictures, a restart put five gaps in the sound, which had missed nothing.

**Cause.** Only pictures noted that they trail in numbers while they are up to date.

**Fix.** Sound does too, and so does a rung behind another with shorter segments. Subtitles do not, since they really are written late.

**Cost.** Sound that really runs more than two segments late all the time keeps its own numbers at a seam, as in 0.7.0.

**Test.** `OneSeamTest.norDoesSoundThatIsCutLongerGetAny`. The rung has none.
