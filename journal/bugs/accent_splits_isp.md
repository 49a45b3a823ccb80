# accent_splits_isp

**Found by** a model tester of reports and users' files.

**How it showed.** Two rows of "Télé Nord", one with its accents as separate characters, made two ISPs that looked the same.

**Cause.** `IspFile` folded case, and did not compose.

**Fix.** Names are composed (NFC) as they are read. Devices' names and accounts are left as they are written: they are signed into tokens, and a payroll looks them up.

**Test.** `IspFileTest.accentsInEitherFormMakeOneIsp`.
