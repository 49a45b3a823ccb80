# A leader without the directory key stopped every command

Found by a model tester of keys and upgrades.

**How it showed.** `rotate-keys --directory-key --force` left the leader behind. It stayed leader, and every command failed with "the directory is
not signed yet", beside two replicas that could sign.

**Cause.** Commands wait for the leader's own signature, and a missing key made its signer retry in silence.

**Fix.** A leader that cannot sign steps down, at most once in 10 s, and does not stand for 5 s. Stepping down alone was tried first: the same
replica won eleven elections in a row. Letting the client take the directory from a follower would have left older
command lines stuck.

**Test.** `KeylessLeaderTest`.
