"""Homes start an event over, so boxes have its opening. Then the encoder deletes that, and both origins lose it. The publisher gets it back
from the boxes, and the recording is whole once those have gone too. With `control` the encoder keeps its files. Takes 4 minutes."""
from live_lib import *

ctl, led, org, sch, home = small_cluster(origins=2)
boxes = [box(f"box{i}").start() for i in range(3)]; up(*boxes)
encoder = Encoder("a", event=True, seconds=1).start()
publisher = publish(encoder.top, "tv", "--live")
on_air(home, "/tv/live.m3u8"); wait("a past", lambda: encoder.n > 50, 90)
opening = [f"live{n}.ts" for n in range(16)]

def from_peers():
    late = viewer(f"late{Node.n}").start(); up(late); on_air(late, "/tv/live.m3u8")
    sources = [(late.get("/tv/" + name)[2].get("hearthcast-source"), time.sleep(.3))[0] for name in opening]
    late.kill(); say(sources); return set(sources) == {"peer"}

wait("boxes have the opening", from_peers, 90)
if "control" not in sys.argv[1:]:
    for name in opening: (encoder.dir / name).unlink()
for o in org: o.kill().wipe()
for o in org: o.start()
lost = now(); time.sleep(20)
while now() - lost < 90 and not all(o.healthy() for o in org): time.sleep(1)
check(all(o.healthy() for o in org), f"the origins lack nothing, after {now() - lost:.0f} s")
encoder.end()
check(publisher.wait(150) == 0, "the publisher ends well: " + logged("tv")[-400:])
for b in [*boxes, home]: b.kill()
fresh = viewer("fresh").start(); up(fresh); on_air(fresh, "/tv/live.m3u8")
got = []
for one in parse(fresh.get("/tv/live.m3u8")[1].decode()):
    status, body, _ = fresh.get("/tv/" + one["uri"])
    got.append(made(body)[2] if status == 200 else f"{status}")
    if status != 200: break
check(got == list(range(encoder.n)), f"the recording has every moment: {got}")
done()
