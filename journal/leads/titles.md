# Verdicts on the leads in publishing

| Lead | Verdict |
|---|---|
| `DashPackage.dropRepeats` compares only neighbours | No bug, by reading. A segment that an ad splits is listed by both periods at different times, and players fetch it for each. The library gets the MPD's own order, with the right bytes. Dropping the second would also drop an ad that is shown twice. |
| A 403 and then a dropped connection is remembered as "not demanded" | A bug, [fixed](../bugs/dropped_probe_frees_word.md). |
