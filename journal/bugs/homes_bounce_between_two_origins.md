# Homes went back and forth between two origins that lacked a film

**Found by** a model tester of the record of requests.

**How it showed.** Six homes of 24 never got a film that two origins of four had.

**Cause.** `Origins` remembered one lacking origin, and a download gave up at its third miss.

**Fix.** Each lacking origin is avoided. A download keeps the set of those that it has asked, and a further origin's first miss does not count while another remains.

**Tried or considered.** Taking the pass to origins that no shard hears, as for a channel, delayed every refusal by a dead origin's silence, and failed `HomeTest.aPassForAnotherOriginIsAwaitedOnlyOnce`. On demand a home does not do that.

**Cost.** A segment that exists nowhere costs a bid at every origin.

**Test.** `CutOffServersTest.aFilmThatOneOriginHasIsFoundHoweverManyLackIt`.
