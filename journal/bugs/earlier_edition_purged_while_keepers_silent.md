# A recording's earlier editions could be purged while its keepers were silent

**Found by** a model tester of origins, the cap and sites, from reading.

**How it showed.** It was not run, since it takes three hours and four origins.

**Cause.** Only a title's keepers report which earlier editions it lists, but an answer from any origin satisfied `Leftovers`.

**Fix.** A live title's earlier editions count as in use while any of its keepers is silent. One keeper is not enough, since its directory may be from before the takeover.

**Cost.** They stay on the disks until three hours after that keeper is back or retired.

**Test.** `LeftoversTest.aChannelsEarlierEditionsStayWhileOneOfItsKeepersIsSilent`.
