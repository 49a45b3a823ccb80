"""`drain` takes a region's only live scheduler out of work and exits 0. No box lends from then on, and viewers are refused."""

from replicas_lib import *

ctl, led, org, sch = cluster()
b = box("b", "--upload-mbps", "100").start()
v = viewer("v").start()
up(b, v)
playlist, want = package("film", n=320, size=200_000)
paths = list(want)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
assert play(b, paths) == {200: len(paths)}
hc("set", "--cap-mbps", "0.2", must=True)  # central alone cannot carry the audience
if not CONTROL:
    sch[1].kill()
untried = iter(paths[:200:10])
wait("the box lends", lambda: v.get(next(untried))[2].get("hearthcast-source") == "peer" or time.sleep(4), 90)
before = play(v, paths[200:224:8])
say("before the drain:", before)
assert set(before) == {200}

drain = hc("drain", "--region", "r", "--index", "0")
time.sleep(20)
got = play(v, paths[256::16])
say("boxes at the live schedulers:", sum(n.m("scheduler_boxes") for n in sch))
check(set(got) == {200}, f"`drain` (exit {drain.returncode}) causes no refusal: {got}")
done()
