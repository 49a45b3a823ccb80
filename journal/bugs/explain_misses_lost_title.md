# `explain` found nothing wrong with a lost title

**Found by** a model tester of the replicas.

**How it showed.** The only origin came back empty, and `explain` said of the title what it says of one that plays.

**Cause.** It asked origins only about frozen channels.

**Fix.** It asks each origin how much it lacks of the title, and whether its source fails, and names one that does not answer. An origin of an earlier release is named as not answering.

**Test.** `ExplainTest`, seen to fail first.
