"""A live channel starts in a fleet that is large enough to poll for the directory minutes apart. Boxes drop the orders to relay it, as they do not know the title,
so central carries it all and viewers are refused. With `control` the fleet is as large, and the channel is listed before the boxes' last poll."""

from rig import *
from core_lib import *

ctl, org, sch = small_cluster(cap=4)  # enough for two relays, and not for four viewers
large_fleet(sch)
encoder = Encoder({"top": (1_400_000, 350_000)}, ["top"])
if CONTROL:
    publish_live(encoder)
boxes = [box(f"b{i}").start() for i in range(3)]
homes = [viewer(f"v{i}").start() for i in range(4)]
up(*boxes, *homes)
wait("the boxes have joined", lambda: sum(s.m("scheduler_boxes") for s in sch) >= 3)
if not CONTROL:
    publish_live(encoder)
players = [Player(h, encoder, "top") for h in homes]
time.sleep(20)
since = now()
time.sleep(30)
for p in players:
    p.stop()
say(
    "in the last 30 s, of 15 segments each:",
    [p.summary(since) for p in players],
    "; orders sent:",
    sum(s.m("scheduler_orders_total") for s in sch),
)
say("directories behind the scheduler's:", [h.name for h in boxes + homes if h.m("directory_version") < sch[0].m("directory_version")])
uploaded = sum(b.m("box_uploaded_bytes_total") for b in boxes)
check(
    uploaded > 1_000_000,
    f"idle boxes relay the channel within 50 s: they uploaded {uploaded:.0f} bytes; viewers played {sum(p.played(since) for p in players)} of 60 segments",
)
done()
