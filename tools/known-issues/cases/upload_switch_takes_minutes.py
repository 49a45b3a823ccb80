"""`set --peer-upload off` in a fleet that is large enough to poll for the directory minutes apart. Shards go on naming boxes, and boxes go on uploading.
With `control` the fleet is small."""

from rig import *
from core_lib import *

ctl, led, org, sch = cluster()
playlist, want = package("film", 200, 30_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
if not CONTROL:
    large_fleet(sch, 280)
boxes = [box(f"b{i}").start() for i in range(3)]
home = viewer("home").start()
up(*boxes, home)
load = Load([home], want, gap=0.5)
wait("the home plays from boxes", lambda: load.summary(now() - 5)["by"].get("200:peer", 0) >= 4)
result = hc("set", "--peer-upload", "off")
if result.returncode:
    check(True, "the command says that the change is not in force")
    done()
total = lambda nodes, name: sum(n.m(name) for n in nodes)
time.sleep(40)
since, sent, named = now(), total(boxes, "box_uploaded_bytes_total"), total(sch, "scheduler_leases_total")
time.sleep(20)
load.stop()
sent, named = total(boxes, "box_uploaded_bytes_total") - sent, total(sch, "scheduler_leases_total") - named
check(
    sent == 0,
    f"from 40 to 60 s after the command only central sends: boxes sent {sent:.0f} bytes, shards made {named:.0f} new grants, and the home got {load.summary(since)['by']}",
)
done()
