# An automatic stream gave the rung that mpv had only tried

**Found by** a model tester of the gateway.

**How it showed.** On an idle cluster, 15 of 28 segments were lower ones.

**Cause.** A request for a named rung has that rung read ahead. A later request that took any rung was content with it, and only a box that held the top one led to another try.

**Fix.** When a player stops naming its rung, what was read ahead for it is marked as left over. That is tried again on the top rung, from the origin too, while the viewer's ceiling allows it. The lower one stays as insurance.

**Cost.** In a shortage that the viewer has yet to notice, such a request waits for the top rung before it takes what it holds.

**Test.** `AdviceTest.aRungThatAPlayerOnlyTriedIsKeptOnlyIfTheTopCannotBeHad`.
