"""Control is restored while the only servers that know epoch 1 are away. `rotate-keys --force` then makes a second epoch 1, and the
homes of one of the two are shut out. With `control`, those servers return before the rotation."""

from keys_lib import *

ctl, led, org, sch = cluster()
first, second = viewer("first").start(), viewer("second").start()
up(first, second)
second.kill()
playlist, want = package("film", 40, 50_000)
hc("publish", playlist, "--title", "film", must=True)
hc("control", "backup", W / "control.gz", must=True)
epoch = lambda home: json.loads((home.data / "identity.json").read_text())["credentials"]["epoch"]

stale, late = led + [sch[0]], org + [sch[1]]
for n in stale:
    n.kill()
hc("rotate-keys", "--over-s", 0, "--force", must=True)
wait("the first home's new key", lambda: epoch(first) == 1)
for n in late + ctl + [first]:
    n.kill()

for n in ctl:
    n.wipe()
hc("control", "restore", W / "control.gz", must=True)
up(*[n.start() for n in ctl + stale])
if "control" in sys.argv:
    up(*[n.start() for n in late])
    time.sleep(10)
if hc("rotate-keys", "--over-s", 0, "--force").returncode == 0:
    second.start()
    wait("the second home's new key", lambda: epoch(second) > 0)
    second.kill()
if "control" not in sys.argv:
    up(*[n.start() for n in late])
time.sleep(10)

for home in (first, second):
    home.start()
    wait("its gateway", lambda: home.get("/")[0])
time.sleep(10)
for home in (first, second):
    seen = plays(home, want, 2)
    check(seen == {"right": 2}, f"the {home.name} home, in epoch {epoch(home)}, plays: {seen}")
done()
