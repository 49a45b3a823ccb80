"""An event's publisher dies with its encoder and the three origins that keep it. A new one goes on air at once on the other origins, and the
recording has its past again once those return. With `control` they return only after the end. Takes 3 minutes."""
from live_lib import *

ctl, led, org, sch, home = small_cluster(origins=5)
late = "control" in sys.argv[1:]
first = Encoder("a", event=True, size=300_000).start()
publisher = publish(first.top, "tv", "--live", log="first")
on_air(home, "/tv/live.m3u8"); time.sleep(16)
first.crash(); time.sleep(3); publisher.kill()
keepers = sorted(org, key=lambda o: -sum(f.stat().st_blocks for f in o.data.rglob("*") if f.is_file()))[:3]
for o in keepers: o.kill()
second = Encoder("b", event=True).start()
publisher = publish(second.top, "tv", "--live", log="second"); began = now()

def recording(last=0):
    status, text, _ = home.get("/tv/live.m3u8")
    answers = [home.get("/tv/" + one["uri"]) for one in parse(text.decode())[-last:]] if status == 200 else []
    return [made(body)[::2] if status == 200 else (status, 0) for status, body, _ in answers]

wait("the new publisher is on air", lambda: "/tv/" in logged("second") and [who for who, _ in recording(1)] == ["b"], 60)
check(now() - began < 30, f"it went on air without them, in {now() - began:.0f} s")
watcher = Player(home, "/tv/" + (home.get("/tv/live.m3u8", {"User-Agent": "player"})[2].get("location") or "live.m3u8").removeprefix("./"))
time.sleep(6)
if late: second.end(); wait("the end", lambda: watcher.ended, 60); check(publisher.poll() is None, "the publisher waits after the end")
up(*[o.start() for o in keepers]); back = now()
wait("the past is joined", lambda: "its past again" in logged("second"), 60); say(f"joined {now() - back:.0f} s after their return")
if not late: time.sleep(8); second.end(); wait("the end", lambda: watcher.ended, 60)
check(publisher.wait(150) == 0, "the publisher ends well: " + logged("second")[-300:])
time.sleep(5)
whole = [("a", n) for n in range(first.n)] + [("b", n) for n in range(second.n)]
got = recording(); check(got == whole, f"the recording has every moment once: {got}")
seen = [one[::2] for one in watcher.played()]; check(seen == whole[first.n:], f"the watcher saw the rest once, without reloading: {seen}")
done()
