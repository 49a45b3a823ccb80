# Two standbys both start a channel

**Found by** a model tester of the fixes to live publishing.

**How it showed.** Two standbys waited for one encoder. In 9 of 12 trials both listed a programme, 0.2 to 0.6 s apart, and in 4 a viewer who had tuned in between got 404 until it reloaded.

**Cause.** A standby looks at the catalogue before it sends its first window, and then lists that without naming what it expects to replace.

**Open; no fix was tried.** Control would have to take "nothing" or an ended edition as the expected predecessor, which changes a stored command.

**Test.** `StandbyTest.aStandbyReplacesNoChannelThatStartedWhileItSentItsFirstWindow` is expected to fail.
