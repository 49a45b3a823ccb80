# Three ways to pay an account wrongly

**Found by** a model tester of payouts.

| How it showed | Fix | Test |
|---|---|---|
| Each reset gave a device a new id, and with it another whole ceiling: up to 255 in a period. | A token's ids share one. The export remembers only devices that were reset. | `PayrollTest.aDeviceHasOneCeilingHoweverOftenItIsReset` |
| `tokens` took `1.23457E+11` for an account, as a spreadsheet saves a long number. Many subscribers' pay would go to it. | Such a row is refused. | `DeviceTokensTest.anAccountThatASpreadsheetHasRoundedGetsNoToken` |
| With `--split`, neither part had the adjustments, so a payroll with two rates left them out. | They count as viewers' bytes, and the parts add up to `bytes`. | `PayoutReviewTest` |
