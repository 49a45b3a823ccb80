# popularity_refuses_semicolons

**Found by** a model tester of reports and users' files.

**How it showed.** `popularity` refused semicolons, tabs and a title row, which `isps load` and `tokens` take.

**Cause.** It used the strict reader, for fear of 1.200, which it refuses by itself anyway.

**Fix.** It reads a sheet, as the other two do.

**Test.** `PopularityFileTest.soIsOneWithSemicolonsOrTabsBelowATitle`.
