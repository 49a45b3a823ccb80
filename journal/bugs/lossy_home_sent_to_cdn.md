# A home on a lossy line was sent to the CDN

**Found by** the journal, and shown by a model tester of players and boxes.

**How it showed.** With half of all datagrams lost each way, a player got a 302 within six requests, while both schedulers were well.

**Cause.** Six unanswered greetings passed for proof that no scheduler was there. Such a line loses all six 18 times in 100.

**Fix.** The three rounds send 2, 8 and 32 greetings, so it loses all of them once in 170,000 times. Greeting for longer would have broken the promise of a redirect after 0.8 s.

**Test.** `SchedulerWatchTest.aLineThatLosesFortyGreetingsInARowIsNotCutOff`. It needs the new signature, so only the case was seen to fail before.

**Cost.** A home that hears nothing sends 7 kB of greetings, and then 2 for each request as before. A line that is dead for 0.8 s still cannot be told from dead schedulers.
