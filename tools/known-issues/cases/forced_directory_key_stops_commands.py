"""If the control replica that `rotate-keys --directory-key --force` leaves behind is the leader, it stays leader and cannot sign.
Every command then fails, `publish` and `revoke` too. With `control`, a follower is left behind."""

from keys_lib import *

ctl, led, org, sch = cluster(start=False)
own_folders(ctl, led, org, sch)
up(*[n.start() for n in ctl + led + org + sch])
home = viewer("home").start()
up(home)

hc("rotate-keys", "--directory-key")
first = leader(ctl)
behind = next(n for n in ctl if n is not first) if "control" in sys.argv else first
for n in ctl:
    if n is not behind:
        give(n.home, "keys/directory.1.key", "join.json")
time.sleep(2)
say("left behind:", behind.name, "- the leader is", leader(ctl).name)
hc("rotate-keys", "--directory-key", "--force")

time.sleep(20)
say("the leader is", leader(ctl).name, "and its health is", get(leader(ctl).port + 2, "/health")[0])
playlist, want = package("film", 4, 50_000)
hc("publish", playlist, "--title", "film")
time.sleep(2)
seen = plays(home, want)
check(seen == {"right": 4}, f"with two good replicas, a title can be published: {seen}")
titles = hc("titles")
check(titles.returncode == 0, "`titles` works")
done()
