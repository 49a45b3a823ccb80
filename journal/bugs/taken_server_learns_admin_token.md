# A server that is taken learns the admin token

**Open.** The steps after a theft now close it.

**Found by** a model tester of keys, from the code.

**How it shows.** Every command sends the token to each server that it asks, `status` included. What one server has seen opens all the others, and the settings with each new master key.
The manual said that servers have only its hash, and its steps for a taken server did not replace it, so the thief outlasted them.

**Done.** The steps replace the token after the certificate, when the thief can no longer pass for a server, and before the master key.

**Why it is not fixed.** Servers hold only the token's SHA-256, from which nothing can be checked without showing the token. Commands would have to sign their calls, or show a certificate of their own,
and every server would need a new file with the public key. Falling back on the token for older servers would undo it, since a taken one would ask for that. No such change was tried.

**Test.** `AdminServerTest.whatACommandShowsOneServerOpensNoOther`, which is expected to fail.
