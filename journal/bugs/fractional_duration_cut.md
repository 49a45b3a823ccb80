# A DASH `duration` with a fraction was cut to a whole number

**Found by** a model tester of live DASH, from reading.

**How it showed.** With `duration="1.92"`, a whole package was refused for a missing segment. Live, with `2.5`, the publisher asked for numbers far from the present.

**Cause.** The schema has whole numbers there, and `Representation` dropped the rest. dash.js reads the fraction.

**Fix.** Such a representation is read in a finer timescale, of up to a million ticks a second. One with a timeline or `$Time$` keeps its own, since its times name its files.

**Tests.** `SourceBytesTest.aTemplatesDurationMayHaveAFraction` and `LiveTimelineTest.aDurationWithAFraction...`, seen to fail first.

**Left.** By reading, a fraction that needs more ticks is rounded, so a live `2.005333333` that counts from 1970 is some 150 segments off.
