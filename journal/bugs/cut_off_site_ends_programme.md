# A player in a cut-off site was told that its programme had ended (K39)

**Found by** a model tester of earlier suspicions.

**How it showed.** A standby elsewhere had taken over, and the cut-off encoder was stopped. That site's player got `EXT-X-ENDLIST`.

**Cause.** `EndCheck` took three segments of silence from control for a yes.

**Fix.** After those, the end needs every keeper of the edition to answer, and none to have heard that it is replaced. Until then the channel stands, with a notice.

**Tests.** `HandoverTest.aPublisherThatIsCutOffEndsNothingUntilControlOrEveryKeeperAnswers` and `LiveOriginsTest.keepersDoNotSpeakForAnEditionThatTheyKnowToBeReplaced`.

**Cost.** While control and a keeper are both down, a channel does not end.

**Left.** By reading, a publisher that is cut off together with all of its keepers still writes the end, if a standby has gone on at other origins. Keepers span the sites, so no cut between sites does that. From inside it looks exactly like an outage of control, through which a channel must end.
