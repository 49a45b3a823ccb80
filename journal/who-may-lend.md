# Who may lend

**Problem.** A box can lose the right to lend in three ways: a mark on its ISP, a suspension or a revocation. It can have three roles: source, relay and porter.
Each role asked its own question. `Shortlist` looked at marks and revocations, `Roster` at marks and suspensions, `Porters` at all three but only once, and `Channels` at none.
Testers showed three of the gaps: [a revoked source](bugs/revoked_box_goes_on_lending.md), [a suspended relay](bugs/suspended_box_keeps_its_relay.md) and [a marked porter](bugs/porters_outlive_isp_marks.md).

**Decision.** `Roster.place` alone decides, and `Member.mayLend` is the answer. Each role asks again whenever it is prolonged, which is at a beat.
`Shortlist` and `Porters` no longer look up revocations, which takes one hash look-up out of each candidate's test.

| Option | Verdict |
|---|---|
| Withdraw the grants on a suspended or marked box at once, as on a revoked one | No. One `isps load` can bar most of a region's sources in one tick, and every viewer would then ask together. The manual gives those grants 103 s. Not measured. |
| Make a ward leave its porter by refusing its term, which needs no new word | No. A first table would have most boxes behind routers join again within one beat. |
| Place all boxes anew at every new keyring | No. A keyring is made anew with the directory. Only a change in who is revoked does it. |
| Have the viewer drop a revoked box when it tends its pool | Wrong guess: a calm pool is not tended before its next request, and the test still saw a bid. It is in `Link.isOver`, which every bid passes. |
