# A blank control gave a published film's id away, and the origins deleted the film

**Found by** a model tester of the fixes to control.

**How it showed.** After an outage of all servers, control came back first, on `init`'s folders. A channel's publisher began a draft, which got id 0. When the others returned, the film with that id left the catalogue, and its origin deleted it.

**Cause.** `Refound` kept all pages of the needless founding. Of two editions with one id the merge keeps the later, and the draft was of the later era. A draft that had been discarded won likewise, as a purge.

**Fix.** `Refound` forgets that founding's drafts and purged editions. Without an origin that follows it, a publisher can leave nothing else.

**Cost.** An upload that was begun in that time may have to be run again.

**Not chosen.** Letting a listed title beat a draft in the merge: a purge keeps no trace of having been listed, so the order would not be total, and 0.7.0's logs must replay alike. Giving out no ids until a server has answered: control alone is how most tests and a first start run.

**What remains.** If an emptied origin follows the blank control too, a title can be listed under such an id, and it still wins. The best next step is a random first title id for a founding that has heard no server; it was not tried, since tests and examples count from 0.

**Test.** `BlankControlTest.uploadsThatItBeginsAloneTakeNoTitlesPlace`. `aTitleThatItListsAloneTakesNoTitlesPlace` is expected to fail.
