# isp_names_refuse_table

**Found by** a model tester of reports and users' files.

**How it showed.** A public table of networks was refused for 18 rows whose names begin with `@`, `+` or `-`.

**Cause.** The guard against spreadsheets' formulas was applied on the way in.

**Fix.** It is applied on the way out: `isps export` writes an apostrophe before such a name, and `isps load` takes it off again.

**Test.** `IspFileTest.aNameLikeAFormulaLoadsAndIsExportedAsText`, in place of the row that required the refusal.
