"""An origin is added to a fleet that is large enough to poll for the directory minutes apart. Homes that are sent to it can use no origin until their next poll.
With `control` the fleet is as large, and no origin is added."""

from rig import *
from core_lib import *

ctl, led, org, sch = cluster()
playlist, want = package("film", 4, 100_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
large_fleet(sch)
homes = [viewer(f"v{i}").start() for i in range(4)]
up(*homes)
time.sleep(2)
if not CONTROL:
    with open(C / "cluster.toml", "a") as file:
        file.write("\n[[origin]]\nport = 7210\nadmin_port = 7211\nmetrics_port = 7212\n")
    added = server("origin", 1).start()
    hc("apply", must=True, quiet=True)
    up(added)
    wait(
        "the new origin has its share and the title",
        lambda: added.m("origin_cap_bytes_per_second") and added.m("origin_lending") and not added.m("origin_segments_lacking"),
    )
    time.sleep(2)
answers = {}


def play(home):
    answers[home.name] = [(lambda a: a[0] if a[0] == 200 else (a[0], a[1][:40]))(home.get(f"/film/s{i}.ts")) for i in range(4)]


threads = [threading.Thread(target=play, args=(h,)) for h in homes]
for t in threads:
    t.start()
for t in threads:
    t.join()
say("directories behind the scheduler's:", [h.name for h in homes if h.m("directory_version") < sch[0].m("directory_version")])
check(all(a[1:] == [200] * 3 for a in answers.values()), f"with idle origins every home plays, at least after its first try: {answers}")
done()
