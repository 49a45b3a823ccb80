# repeated_first_close_denies_its_ceiling

**Found by** a model tester of the ledger's fixes.

**How it showed.** The operator's clock was 2 s behind the ledger's. After a second close, repeating the first exited with 2, and said that the period had another ceiling.

**Cause.** The first period took the shorter of the two calendars' lengths. Only the last close's operator time is kept, so the repeat worked from the ledger's, and got other bytes.

**Fix.** Calendars within a minute of each other give the ledger's length, as for later periods, so the repeat is exact. For a larger difference, the repeat takes the operator's reading from how they differ now, and allows the usual slack.

**Cost.** The first ceiling can be a minute's worth higher. With calendars far apart, a rate whose ceiling is within that slack passes for the same; the ceiling itself never changes.

**Left.** A repeat is still refused if the calendars were over a minute apart and have since been corrected. `GroupsApartTest.andOnceThatCalendarHasBeenCorrected` shows it, and is expected to fail. Dropping the option lifts the refusal. Storing the rate would end it, at the price of a new ledger format.

**Test.** `GroupsApartTest.aRepeatKnowsTheFirstCeilingWhateverTheOperatorsCalendarReads`.
