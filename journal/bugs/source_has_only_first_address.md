# A source could not be read while the first of its name's addresses was down (K124)

**Found by** a model tester of the sources, by reading.

**How it showed.** `publish`, a live channel and an in-place title failed with "cannot connect", while players read the same URL. The JVM puts IPv4 first and keeps a look-up for 30 s, so trying again did not help.

**Cause.** The JDK's client connects only to a name's first address.

**Fix.** Sources are read with Apache HttpClient. `WebConnections` goes through a name's addresses within the request's time, and tries last the one that failed most lately. Redirects, cookies, encodings and pace stay where they were.

| Option | Against |
|---|---|
| The JDK's client, by address with a `Host` header | Needs a property for the whole process, and the certificate's name by other means |
| The library's own loop over addresses | Has no memory, so an address that drops packets costs every new connection a timeout, and one that accepts and hangs is never left |

Its defaults needed care. It offers `Upgrade: TLS`, refuses two equal lengths, logs credentials at the debug level, and its timeouts are `InterruptedIOException`s, which `Mirrors` takes for a wish to stop.

**What it broke.** It brought SLF4J 1.7 along, which Maven preferred to ours. `DirectorySyncTest.aHomeWhoseDiskIsFullUsesItsNewKeyAndStoresItLater` failed in the whole suite, with a `NoSuchMethodError` on the storing thread. The first guess was a race in that test.

**Test.** `SecondAddressTest`, whose first test was expected to fail until now. No test read a source over TLS, so `SecureSourceTest` came with the change.

**Cost.** Three more jars in the servers' archive, and a thread for each request that waits for its head. A silent address still costs one request its whole time, once. A box's reading of a fallback's MPD keeps the JDK's client.
