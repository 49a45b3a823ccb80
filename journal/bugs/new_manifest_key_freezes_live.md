# A new manifest key froze live channels

**Found by** a model tester of the operator's tools and keys.

**How it showed.** After `rotate-keys --manifest-key` under a small cap, half of 16 homes got no segment for over 24 s, and took honest boxes for liars.

**Cause.** Publishers changed to the key once the servers knew it. Homes met it first in a segment, and all polled at once. Each was sent every rotation that the cluster had ever made.

**Fix.** Before the key is used, the command waits out the polls that schedulers have given out (`directory_poll_round_seconds`), and for the homes that are told of changes. A caller says how many rotations it has, and is sent only the rest.

**Cost.** The command takes up to five minutes in a large fleet; `--force` does not wait. Schedulers of 0.7.0 do not tell their round, and send all rotations.

**Left as it was.** A home that missed its poll still counts the first transfer under the new key as corrupt. Sparing every unknown signature would spare liars too.

**Test.** `KeyRotationTest.aManifestKeyIsNotUsedUntilHomesHaveHadTheirPolls`.
