# Commands exited with 0 when their output was cut short

**Found by** a model tester of the operator's tools and keys.

**How it showed.** On a full disk, `isps export` wrote half its table and `targets` nothing, and both exited with 0.

**Cause.** `PrintWriter` swallows errors, and only two commands asked it.

**Fix.** `CommandTree` asks after every command, in place of those two.

**Cost.** A command whose reader closes the pipe early, as `head` does, now exits with 2.

**Test.** `CommandLineTest.aCommandWhoseOutputIsCutShortFails`.

**The case.** It loaded the cut export whatever the exit status, and so still broke. A table that operators write has no end mark, so `isps load` cannot tell. The copy in `tools/known-issues/fixed` loads the export only after status 0, which still breaks on 0.7.0's behaviour.
