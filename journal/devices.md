# The box on ARM and on Android

**Problem.** Set-top boxes are mostly ARM, under Linux or Android TV, and ours had run only on x86-64 with JDK 25. A trial of 0.6.0 found that 64-bit ARM
worked as it was. For 32-bit ARM there is no compiling JDK 25, and Agrona's unaligned writes crash JDK 21 there. Android 10 lacked 849 uses in 200 classes.

## Where to make the difference

| Option | Cost | Verdict |
|---|---|---|
| Compile the box's seven modules with `--release 21`, and call helpers for what Android lacks | 199 lines with `_` in 108 files, and some 500 calls. Every later change would have to remember the helpers. It cannot mend Jackson, which needs API 34. | Not built. The trial did it for Java 17: 217 files changed. |
| Android's own desugared library | It has neither sequenced collections nor `java.net.http` (read, not tried), and does nothing for Java 21. | Not built |
| **Rewrite class files, once for each platform** | A tool of 500 lines and the stand-ins. No source changes for syntax or small methods. | Chosen |

`Backport` lowers the class version, and points whatever the platform lacks at the package `standin`. So Java 21 keeps its own CRC-32C and virtual threads, and
gets only Agrona's buffers and `InetAddress.ofLiteral` replaced. Servers and the other archives run the classes that javac wrote.

The same pass is the check. It follows every mention from the entry points, through the libraries too, and fails on whatever is still missing. `unreached.txt` lists
the exceptions, each with its reason. Java 21's API is the JDK's own `ct.sym`. Android's is a list in the repository, made from R8's table, so the build needs nothing from Google.
The plug-in for foreign functions needs no module of its own: nothing reaches it but a service file, so the pass leaves it out, and fails if a home's code names it.

## What was replaced for everyone

| Was | Is | Why not a stand-in |
|---|---|---|
| `java.net.http` in `AdminClient` and the gateway | `HttpCaller`, on Netty | Enrolment and the directory should run the same code everywhere. `HttpURLConnection` cannot bound a write or a whole exchange, and an app would have to allow plain HTTP to every scheduler. |
| The JDK's trust manager, with a fixed date | `AnyAddress`, on the PKIX validator | Android's takes no date. |
| The JDK's Ed25519 | Bouncy Castle's | It already checked every manifest. Signatures and stored keys are the same bytes. |
| StAX and `DatatypeFactory` | `Dom`, and a regular expression | Android has no StAX. It has the factory's class but nothing behind it, which no list of APIs shows. |

The JDK's HTTP server stays. Moving `Listener` to Netty would have put the schedulers' directory at risk for the sake of a box's `/metrics`, so Android gets a stand-in for plain HTTP.
Copying the JDK's own module would have put modified GPL classes into the app.

`HttpCaller` alone, against 0.6.0's client: four threads call one `Listener` by TLS in the same JVM. Three alternating runs on eight shared cores of a busy machine, so only the order is to be trusted.

| Call | 0.6.0, a second | Now | 0.6.0, CPU µs | Now |
|---|---|---|---|---|
| Sends 2 MiB | 271, 201, 281 | 400, 264, 489 | 8,950 to 10,800 | 6,025 to 8,375 |
| Gets 2 MiB | 201, 176, 182 | 309, 207, 344 | 8,300 to 12,475 | 7,325 to 9,500 |
| Gets 2 bytes | 6,976, 6,072, 6,500 | 11,241, 11,961, 14,771 | 230 to 322 | 189 to 237 |

The plug-in was not timed. `BatchingSocket` still calls `Libc` directly; an origin's writes and the kernel's clocks go through one constant.

## What a list of APIs cannot show

Android's regular expressions are ICU's, and its XML parser is its own. So, once, on its runtime: every class of ours was loaded, every string constant that the JDK takes as a pattern was
compiled, and `Sampler` was run. Only `Listener`'s class for TLS failed to load, no pattern was refused, and every answer was the JDK's. No test repeats this.

## Wrong guesses

- The trial's scan took a class's parents from JDK 25. It so missed `ExecutorService.close`, which Android lacks though it has `AutoCloseable`. The list now has Android's own parents.
  The check still cannot see a pool that is passed *as* an `AutoCloseable`.
- Netty was rewritten like the rest at first. But it looks for `VarHandle` itself, and must not find the stand-in that Jackson needs.
- Android has no extended attributes in Java, so a stand-in was written to keep the cache's quick check. A test on its runtime showed that only origins use that check, and it went.
- `-XX:+IgnoreUnrecognizedVMOptions` does not cover an unknown tag in `-Xlog`.
- The drills' servers reach each other through `https.proxyHost`, which the JDK's client honoured unasked. `HttpCaller` does too.
- The story first took every live segment at the first try, from a window of ten. Emulated 32-bit ARM plays 1.6 Mbps at about real time on a busy machine, and failed that twice: once for a cause that was not
  recorded, and once by a refusal as `TOO_SLOW`. It now asks again after a 503, prints each, and has a window of 60. Every byte must still be the encoder's, with no segment missing. Its wait for a complaint
  about certificates went from 2 minutes to 8.
- `AnyAddress` at first refused a certificate that is itself among the authorities, which the JDK accepts. The benchmark's nginx shows one.
- `DemoTest` failed once in the same run, most likely by chance. It looked a stopped scheduler up by its id, which by then may be any thread's. It now holds each process's handle from before the stop.
