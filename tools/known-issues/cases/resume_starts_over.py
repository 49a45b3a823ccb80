"""A publish that began while an origin was down is killed, and run again once every origin is well.
It must send only what is missing."""

from titles_lib import *

ctl, led, org, sch = cluster(origins=2)
N = 24
files = web_package("/film", N, 1_000_000)
store = Store(9000, files, lambda h: h.path.endswith(f"/s{N - 1}.ts") and not h.is_probe() and h.reply(503, b"", {"Retry-After": "20"}))
if not CONTROL:
    org[1].kill()
p = start_publish(store.url + "/film/i.m3u8", "--title", "film")
wait("two thirds are sent", lambda: len(stored(org[0], 0)) >= 16)
p.kill()
p.wait()
if not CONTROL:
    up(org[1].start())
time.sleep(3)
store.hook = None
before = {f.stat().st_ino for f in stored(org[0], 0)}
keep = [open(f) for f in stored(org[0], 0)]
hc("publish", store.url + "/film/i.m3u8", "--title", "film", must=True)
after = stored(org[0], edition("film"))
sent = sum(f.stat().st_ino not in before for f in after)
check(
    sent <= len(after) - len(before),
    f"{len(before)} of {len(after)} segments were there, and {sent} were sent, as edition {edition('film')}",
)
done()
