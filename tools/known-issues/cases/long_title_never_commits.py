"""A title has 110,000 segments: a day and a bit of 2 s segments in two rungs and sound. Gateways are said to take 130,000.
It must be published, or be refused with exit 2."""

from titles_lib import *

N = 100_000 if CONTROL else 110_000  # tiny segments, to keep the case short: only their number matters
ctl, led, org, sch = cluster(start=False)
org[0].data.mkdir(parents=True, exist_ok=True)
subprocess.run(["mount", "-t", "tmpfs", "-o", "size=700m", "x", org[0].data], check=True)  # private to the case, and quick
up(*[n.start() for n in ctl + led + org + sch])
write(W / "pkg", {"all.ts": noise("film", 188 * N), "i.m3u8": playlist(f"#EXT-X-BYTERANGE:188@{188 * i}\nall.ts" for i in range(N))})
p = start_publish(W / "pkg/i.m3u8", "--title", "film")
started = now()
rc = p.wait(600)
check(rc in (0, 2), f"publish exits with {rc} after {now() - started:.0f} s, with {len(stored(org[0], 0))} segments stored: {said()[-1:]}")
done()
