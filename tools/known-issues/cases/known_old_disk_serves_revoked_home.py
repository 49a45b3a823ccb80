"""A scheduler that restarts on an old disk, out of reach of the other servers, gives grants to a home whose revocation it had
confirmed. With `control`, it restarts on its own disk."""

from keys_lib import *

ctl, led, org, sch = cluster()
b, home = box("b", "--upload-mbps", "100").start(), viewer("home").start()
up(b, home)
playlist, want = package("film", 32, 100_000)
hc("publish", playlist, "--title", "film", "--preheat", must=True)
time.sleep(2)
sch[0].save()
id = home.id
b.kill()
home.kill()  # both homes are off, and miss the news
hc("revoke", "--box", id, must=True)

for n in ctl + led + org + sch:
    n.kill()
if "control" not in sys.argv:
    sch[0].rollback()
sch[0].start()
b.start()
home.start()
try:
    wait("the box to join", lambda: sch[0].m("scheduler_boxes") > 0, 90)
except RuntimeError as e:
    say(e)
time.sleep(10)
say("the scheduler's health:", get(sch[0].port + 2, "/health")[:2])
seen = plays(home, want, 4)
check("right" not in seen, f"the revoked home plays nothing: {seen}")
done()
