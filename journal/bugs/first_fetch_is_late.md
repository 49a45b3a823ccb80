# The library's first fetches missed short deadlines

**Found by** the model tester that checked a record of requests against the promises.

**How it showed.** With deadlines of 100 ms or less, each new process answered two fetches late. Its network thread computed for 72 to 184 ms in each.

**Cause.** The first connection, the first use of the ciphers and the first signature check all set themselves up on that thread, where no timer can interrupt them.

**Fix.** A process's first `HomeTransport` does all three once, in memory and under a throwaway key, before `connect` returns. It sends nothing.

**What remains.** The first fetch still loads the core's own classes. It computed for 26 to 73 ms in all, on a machine with a load of 277, and never for as long as its deadline.
On that machine some answers were late all the same, from waiting for a processor. A far slower processor could still miss a first deadline of that size.

**Cost.** That work has moved into `connect` and a box's start.

**Test.** `FirstUseTest` looks at what a new process has loaded before its first request.

**That was not enough.** The case broke in both of its last runs, at loads of 138 and 30: first fetches with 50 ms computed for 52 and 55 ms, and ended after 62 and 63. So it does not take a slower processor.
A copy with shorter deadlines too was expected to fail. On an idle machine it did, and its control held.

**Second fix (K82, K83).** Warming more code would leave every other way of keeping that thread busy, such as a burst to verify or an application's callback. `Backstop` refuses from a thread of its own, with 4% of the time left, or 25 ms at most.
It costs that thread, and a request that the core would have ended within that time is now `TOO_SLOW`. The case then held, in one run on a loaded machine. Its test is `RolesTest.aRequestEndsThoughTheNetworkThreadIsBusy`.

## Details, as of 0.6.0

Promise 2 is kept by: The viewer's own timer, which fires with 8% of the time left, or up to 35% on a host whose timers have been late. In the library, a second thread refuses with 4% left, or 25 ms at most, if the first is busy.
