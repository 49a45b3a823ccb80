# `apply` let ledger groups change places

Found by a model tester of replication.

**How it showed.** Two groups changed places in `cluster.toml`. `apply` and `status` passed, balances read 0, and no receipt was credited.

**Cause.** `SettingsRules.reshape` checked places for origins alone.

**Fix.** Control refuses a file in which a ledger or control replica has another place than before. The check comes before the log: inside
`reshape` it would have refused, on replay, an entry that once took effect.

**Test.** `ControlServerTest.replicasCannotChangePlaces`.
