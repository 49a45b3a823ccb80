# A publisher ignored the hosts by which its own file reaches the origins

**Found by** a model tester of the fixes to publishing. The fix to moved_origins_freeze_live brought it in.

**How it showed.** Where `cluster.toml` reached the origins through a tunnel or a private network, and their listed addresses were closed,
`publish` exited 1 with `no origin can be used`, naming an address that was not in the file.

**Cause.** `OriginAddresses` kept the file's address only if it had the directory's host.

**Fix.** Both addresses are probed. The file's other host is used while the directory's address has never answered. It does not come
first, since it may be a host that the origin has left, and it is not used if the directory lists another origin there.

**Cost.** A publisher whose file differs from the directory waits for those probes once, up to 2.5 s, and sends twice as many.

**Test.** `OriginAddressesTest.anotherHostOfTheFileIsUsedOnlyWhileTheDirectorysLeadsNowhere`.
