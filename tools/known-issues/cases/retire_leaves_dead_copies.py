"""After `--manifest-key --retire`, boxes keep offering copies that nobody accepts, and do not fetch them again until a viewer
asks. `publish --preheat` reports them as held. With `control`, the key is replaced but not retired."""

from keys_lib import *

ctl, led, org, sch = cluster()
boxes = [box(f"b{i}", "--upload-mbps", "100").start() for i in range(2)]
up(*boxes)
playlist, want = package("film", 48, 100_000)
hc("publish", playlist, "--title", "film", "--preheat", must=True)
time.sleep(10)

hc("rotate-keys", "--manifest-key", must=True)
sent = org[0].m("origin_egress_bytes_total")
if "control" not in sys.argv:
    hc("rotate-keys", "--manifest-key", "--retire", must=True)
time.sleep(45)  # off peak: nobody watches
preheat = hc("publish", playlist, "--title", "film", "--preheat", "--preheat-timeout-s", 60)
say(
    f"boxes report {[b.m('box_cache_segments') for b in boxes]} segments; the origin has sent {org[0].m('origin_egress_bytes_total') - sent:.0f} bytes since"
)

org[0].kill()  # so that only the boxes' copies can play
home = viewer("home").start()
up(home)
seen = plays(home, dict(list(want.items())[::8]))
say(f"boxes now report {[b.m('box_cache_segments') for b in boxes]} segments")
check(preheat.returncode != 0 or seen == {"right": 6}, f"what --preheat says that boxes hold plays: {seen}")
done()
