"""A home whose players always have a request open never changes to its new key, though `control_rekeyed` counts it.
After `--retire` it is shut out. With `control`, one player leaves gaps between its requests."""

from rig import *

control = "control" in sys.argv
ctl, led, org, sch = cluster(cap=20)
home = viewer("home").start()
up(home)
playlist, want = package("film", 120, 1_000_000)
hc("publish", playlist, "--title", "film", must=True)
players = Load([home], want, threads=1, gap=0.5) if control else Load([home], want, threads=3, gap=0)
time.sleep(10)

hc("rotate-keys", "--over-s", 0, must=True)
wait("control_rekeyed", lambda: sum(c.m("control_rekeyed_total") for c in ctl) >= 1, 120)
say("control counts the only home as changed over")
time.sleep(45)
say("before the retirement:", players.summary())
hc("rotate-keys", "--retire", must=True)

start = now()
time.sleep(50)
players.stop()
after = players.summary(start + 20)
refused = sum(s.m("scheduler_datagrams_refused_total") for s in sch)
say("from 20 s after the retirement:", after)
played = sum(n for answer, n in after["by"].items() if answer.startswith("200"))
check(
    refused == 0 and played > after["n"] / 2,
    f"the home plays on: {played} of {after['n']} requests served, {refused:.0f} datagrams refused",
)
done()
