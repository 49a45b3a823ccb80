"""A title of 6,000 segments is published to two origins over a 2 Mbps line. No request may time out."""

from titles_lib import *

ctl, led, org, sch = cluster(origins=2)
N = 6000  # tiny segments, to keep the case short: only their number matters
write(W / "pkg", {"all.ts": noise("film", 188 * N), "i.m3u8": playlist(f"#EXT-X-BYTERANGE:188@{188 * i}\nall.ts" for i in range(N))})
line = Line(org, 20_000_000 if CONTROL else 250_000)
p = spawn([HC, "publish", W / "pkg/i.m3u8", "--title", "film", "--cluster", line.folder], "publish")
wait("everything is stored", lambda: all(len(stored(o, 0)) == N + 1 for o in org), 200)
stored_at = now()
say("both origins hold every segment")
rc = p.wait(240)
check(rc == 0 and edition("film") is not None, f"publish exits with {rc}, {now() - stored_at:.0f} s after that: {said()[-1:]}")
done()
