"""A box boots with a calendar 90 years ahead, which is then put right. Shards drop all its asks as replays until it is restarted.
With `control` the calendar is 60 years ahead."""

from rig import *
from core_lib import *

ctl, org, sch = small_cluster()
playlist, want = package("film", 4, 50_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
home = viewer("home").start()
up(home)
assert home.get("/film/s0.ts")[0] == 200
home.kill()
calendar = W / "calendar"
calendar.write_text(f"+{(60 if CONTROL else 90) * 365}d")
home.env = {**shifted(0), "FAKETIME_TIMESTAMP_FILE": str(calendar), "FAKETIME_CACHE_DURATION": "1"}
del home.env["FAKETIME"]
up(home.start())
calendar.write_text("+0")
time.sleep(3)
end = now() + 30
answer = (0,)
while now() < end and answer[0] != 200:
    answer = home.get("/film/s1.ts")
    time.sleep(1)
check(
    answer[0] == 200,
    f"the home plays once its calendar is right: {answer[0]} {answer[1][:50] if answer[0] != 200 else ''}; healthy: {home.healthy()}; "
    f"asks dropped as replays: {sum(s.m('scheduler_datagrams_replayed_total') for s in sch):.0f}",
)
done()
