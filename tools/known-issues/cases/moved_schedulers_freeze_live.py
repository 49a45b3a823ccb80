"""A region's two schedulers are moved, one at a time, while a home watches a live channel. The home goes on asking the old addresses,
and its channel stops for good once its pass ends. With `control` the schedulers are only restarted."""

from rig import *
from core_lib import *

ctl, org, sch = small_cluster()
home = viewer("home").start()
up(home)
encoder = Encoder(RUNGS, ["top"])
publish_live(encoder)
player = Player(home, encoder, "top")
wait("it plays", lambda: player.played() >= 3)
began = now()
for k, scheduler in enumerate(sch):
    if CONTROL:
        up(scheduler.kill().start())
    else:
        move(scheduler, 7400 + 10 * k)
    time.sleep(5)
fresh = viewer("fresh").start()
up(fresh)
witness = Player(fresh, encoder, "top")
say("directory versions of home and scheduler:", home.m("directory_version"), sch[1].m("directory_version"))
time.sleep(max(0, began + 125 - now()))
since = now()
time.sleep(20)
player.stop()
witness.stop()
assert witness.played(since) >= 5, f"a home that came later does not play either: {witness.summary(since)}"
last = max(r["t"] for r in player.rows if r["status"] == 200)
check(
    player.played(since) >= 5,
    f"the home plays on: {player.played(since)} segments in the last 20 s, against {witness.played(since)} in a home that came later; "
    f"its last was {now() - last:.0f} s ago; its playlist now: {home.get('/tv/top.m3u8')[:2]}; health {home.healthy()}",
)
done()
