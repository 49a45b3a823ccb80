# Three faults of runtimes that the tests do not have

**Found by** a model reader of the code against the specifications. None could be run here, before or after its fix.

| Where | What would happen | Fix | Test |
|---|---|---|---|
| JDK 26 | A request's timeout covers its body (JDK-8208693), so a source's whole answer had one stall's time | `WebClient` times the head itself | `HttpSourceTest` covers slow heads and bodies, but cannot fail for this on JDK 25. No JDK 26 was to be had. |
| arm64 with pages of 64 KiB | The JVM refuses a box's stack of 256 KiB. Three guard zones and the shadow zone take five pages, and 72 KiB more round up to 448 KiB. | 512 KiB, of which untouched pages cost nothing | `JvmFlagsTest.aBoxsStackIsOneThatTheJvmTakesWithLargePages` |
| A sandbox without `IP_RECVERR` | Netty throws an unchecked exception, which stopped a home | `RouterCount` takes it as "unknown" | None |
