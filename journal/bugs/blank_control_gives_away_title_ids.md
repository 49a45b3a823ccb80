# A blank control gave a published film's id away, and the origins deleted the film

**Found by** a model tester of the fixes to control.

**How it showed.** After an outage of all servers, control came back first, on `init`'s folders. A channel's publisher began a draft, which got id 0. When the others returned, the film with that id left the catalogue, and its origin deleted it.

**Cause.** `Refound` kept all pages of the needless founding. Of two editions with one id the merge keeps the later, and the draft was of the later era. A draft that had been discarded won likewise, as a purge.

**Fix.** `Refound` forgets that founding's drafts and purged editions. Without an origin that follows it, a publisher can leave nothing else.

**Cost.** An upload that was begun in that time may have to be run again.

**Not chosen.** Letting a listed title beat a draft in the merge: a purge keeps no trace of having been listed, so the order would not be total, and 0.7.0's logs must replay alike. Giving out no ids until a server has answered: control alone is how most tests and a first start run.

**A listed title** could still do the same, if an emptied origin followed the blank control too. So could a home, which got another's id and with it that one's credit. Now a founding asks the servers before it gives out its first title id, and again before its first serial.
Unless all answer with no other founding's directory, [they begin at random](../founding-control.md). That costs one question, of up to a second, and such a cluster up to half of its 8,388,608 title ids.
Keys' epochs and versions needed nothing: the merge orders them as after a restore.

**Tests.** `BlankControlTest.uploadsThatItBeginsAloneTakeNoTitlesPlace`, `aTitleThatItListsAloneTakesNoTitlesPlace` and `aHomeThatItEnrolsAloneGetsNobodysId`, and the script `blank_control_lists_over_a_title`.
