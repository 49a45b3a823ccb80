"""With the origin down, someone tries a title with a key, which cannot start, and turns to a film that boxes hold. The film is refused too, for 10 s or more.
With `control` the film is tried first."""

from rig import *
from core_lib import *

ctl, org, sch = small_cluster()
boxes = [box(f"b{i}").start() for i in range(4)]
home, other = viewer("home").start(), viewer("other").start()
up(*boxes, home, other)
wait("the boxes have joined", lambda: sum(s.m("scheduler_boxes") for s in sch) >= 4)
top, want = package("film", 16, 400_000)
low, _ = package("low", 16, 100_000)
shutil.move(low.parent, top.parent / "low")
(top.parent / "master.m3u8").write_text(
    "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=200000\nlow/i.m3u8\n#EXT-X-STREAM-INF:BANDWIDTH=800000\ni.m3u8\n"
)
locked, _ = package("locked", 3, 50_000, head='#EXT-X-KEY:METHOD=AES-128,URI="k.key"\n')
(locked.parent / "k.key").write_bytes(bytes(16))
hc("publish", locked, "--title", "locked", "--preheat", must=True, quiet=True)
hc("publish", top.parent / "master.m3u8", "--title", "film", "--preheat", must=True, quiet=True)
org[0].kill()
time.sleep(2)
assert other.get("/film/s0.ts")[0] == other.get("/locked/s0.ts")[0] == 200, "the boxes do not hold both titles"
if not CONTROL:
    say("the locked title's key:", [home.get("/locked/k.key")[0] for _ in range(2)])
rows, began = [], now()
while now() < began + 40 and (not rows or rows[-1][0] != 200):
    t = now()
    status, body, head = home.get("/film/s0.ts")
    assert status != 200 or sha(body) == want["/film/s0.ts"]
    rows.append((status, round(now() - t, 1), body[:70] if status != 200 else head["hearthcast-source"]))
    time.sleep(0.5)
check(rows[0][0] == 200, f"what boxes hold plays; the tries for its first segment: {rows}")
done()
