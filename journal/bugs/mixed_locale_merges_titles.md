# Two titles with names outside ASCII became one

**Found by** a model tester of what surrounds the programs: sockets, disks and locales.

**How it showed.** With a UTF-8 `LANG` and an `LC_TIME` that the host lacks, every byte of a Chinese name became U+FFFD. The second film replaced the first, and a `purge` of a third name deleted both.

**Cause.** The JVM sets all locale categories in one call, and stays in ASCII if that fails. The launcher asked only for the character map, and threw away the complaint.

**Fix.** The launcher chooses `C.UTF-8` also when `locale` complains or is missing. `publish` refuses a name with U+FFFD, from an argument or a folder, which covers bytes in another encoding than the locale's. Other commands still take such a name, so that a title which was published under one can be removed.

**Test.** `JvmFlagsTest.theLauncherHasJavaReadNamesInUtf8WhereTheLocaleIsAsciiOrMissing`, and a row of `CommandLineTest.badInputGetsOneLineAndLeavesNothingBehind`.

**Cost.** None.
