"""The way from the origins loses every packet of over 1,400 bytes, so homes connect and get no segment. They are all on one network.
`status` should fail within 110 s. With `control` nothing is lost, and it should pass. Takes 3 minutes."""
from cap_lib import *

sh("ip link set lo mtu 1500 gso_max_segs 1")
ctl, led, org, sch = cluster(origins=2)
playlist, want = package("film", 400, 20_000); hc("publish", playlist, "--title", "film", must=True, quiet=True)
homes = [viewer(f"v{i}").start() for i in range(2)]; up(*homes)
load = Load(homes, want, gap=1); wait("play", lambda: load.bytes("central"))

def problems():
    """The cluster has no boxes, which it may rightly say."""
    return [problem for problem in json.loads(hc("status", "--json", quiet=True).stdout)["problems"] if "none is lending" not in problem]

if not CONTROL: nft("table ip hole { chain i { type filter hook input priority 0; tcp sport { 7200, 7210 } meta length > 1400 drop; }; }")
began = now()
while not (found := problems()) and now() < began + 110: time.sleep(8)
plays = any(row["status"] == 200 for row in load.rows if row["t"] > now() - 20)
say(load.summary(began), found)
if plays != CONTROL and not found: raise RuntimeError("the fault had no effect" if plays else "nothing plays without a fault")
check(bool(found) != CONTROL, "`status` fails just when no home plays")
done()
