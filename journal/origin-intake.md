# Bytes in flight at an origin

**Problem.** With ten origins, ten channels and a heap of 768 MB, the first origin ran out of heap, and then the one that its publishers moved to.
Nothing bounded the uploads that it read at once, and the JDK's `ofByteArray` copied each body again for every other origin.

| Option | Outcome |
|---|---|
| Refuse at once beyond a bound | The body still has to be read to say so, and the publisher sends it again. |
| One budget for everything | Two origins that are full of uploads would wait for each other's copies. |
| **Wait before the body is read, in four rooms** | Chosen: live uploads, other uploads, copies in and copies out. A copy waits only for a disk, so no wait is circular. |

Bodies are now streamed to other origins from the one array. Unfinished uploads used to push the oldest out, which under pressure lets none finish, so a newcomer is now turned away instead.

**Measured,** one run each on three busy cores, with channels of 10.5 Mbps. The two changes were not measured apart.

| Origins, channels, first origin's heap | 0.4.0 | Now |
|---|---|---|
| 4, 6, 128 MB | Out of heap | Lived, and a home was one segment behind the encoder |
| 6, 10, 256 MB | Not run | Lived. The cores were nearly full, copies timed out, and a home's playlist got 503. |

## Details, as of 0.6.0

Live uploads, those handed over, other uploads, copies from other origins, and live and other copies for them each get a sixteenth of the heap, and unfinished uploads an eighth.
