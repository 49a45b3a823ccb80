"""A packager gives EXT-X-PROGRAM-DATE-TIME for its playlist's first segment only, as RFC 8216 allows. After a standby takes
over, or the encoder restarts, the dated segment slides out, and the players' playlist never has a date again."""

from live_lib import *

control = "control" in sys.argv  # the first publisher stays


class Dated(Encoder):
    def put(s, name, text):
        first = parse(text)[0]["msn"]
        date = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(1_700_000_000 + 2 * first))
        super().put(name, text.replace("#EXTINF", f"#EXT-X-PROGRAM-DATE-TIME:{date}\n#EXTINF", 1))


*_, home = small_cluster()
encoder = Dated("A").start()
first = publish(encoder.top, "tv", "--live", log="first")
on_air(home, "/tv/live.m3u8")
standby(encoder.top, "tv", "second")
if not control:
    first.kill()
    wait("the takeover", lambda: "taking over" in logged("second"))
time.sleep(20)
dated = []
for _ in range(5):
    st, text, _ = home.get("/tv/live.m3u8")
    dated += [b"PROGRAM-DATE-TIME" in text] * (st == 200)
    time.sleep(2)
if not dated:
    raise RuntimeError("no playlist")
check(all(dated), f"the playlist has a date, as each of the encoder's has: {sum(dated)} of {len(dated)} did")
done()
