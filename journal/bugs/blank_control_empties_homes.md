# A blank control that was cut off from the servers emptied homes' catalogues

**Found by** a model tester of the fixes to control.

**How it showed.** Control started on `init`'s folders, and could reach no other server for a minute. The script checks that a film still plays, that a box keeps its copy, and that a channel's publisher runs on. The tester found that these did not all hold.

**Cause.** Servers refuse a directory from another founding, but homes and publishers took any with a higher version. Homes ask control when their scheduler has not heard it.

**Fix.** While control is in the era of its founding, it turns away a home whose version is from before that second. `ControlClient` treats such a control as down, if it has a directory that control has not heard. Both carry on with what they have, and follow again after the merge.

**Cost.** No format changes. If every server's disk is lost as well, a running publisher waits until it is restarted, and homes get the new directory only from schedulers.

**Not chosen.** Serving nobody until a server has answered: control alone is how most tests and a first start run. Setting control back on a home's word: a poll is not signed.

**What remains, by reading.** A home is not spared if its version is ahead of control's calendar at the founding, as for 17 to 35 minutes after a restore, and control's version then passes it. Nor is it if an emptied scheduler follows the blank control. The era in the root that homes get would close both.

**Test.** `BlankControlTest.homesAndPublishersKeepTheirTitlesWhileItIsAlone`.
