# A player was led past its programme's end into the next (K31)

**Found by** the manual, which knew it, and shown by a model tester of suspects.

**How it showed.** One programme ended and the next began between two reloads. A player with no `User-Agent`, and an unknown one at a rung, got the next one's numbers and no end.

**Cause.** A player's programme was only in its URL, and these were never given that URL. Redirecting everyone breaks scripts.

**Fix.** `Reloaders`, from [the work that was never released](../unreleased-work.md), remembers who reloads a bare URL, and shows it its own end once. It now goes by behaviour alone: a client that comes back with the id by itself is forgotten,
whatever it calls itself. It remembers for three segments and 30 s, where 7 s had been too short for the case. A programme that has no end gives 404 for 5 s. `ReloadersFile` keeps the clients through a restart. At first it had no date, so a power cut brought back players who had long left, as a model tester read. It is now written when one leaves, renewed each minute, and ignored after three.

**Cost.** A newcomer with the same address, agent and URL within that time gets the old end once.

**Tests.** `ChannelPlayerTest.anUnknownPlayerThatStartsAtARungIsNotLedPastAnEndBetweenTwoReloads`, which was expected to fail, those of first URLs beside it, and `ReloadersTest`.
