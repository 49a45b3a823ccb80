"""After an outage of all servers, control's hosts come back first, with the folders that `init` made. A channel's publisher
starts, and gets nowhere without an origin. Then the other servers return with their disks. In the control the publisher starts after them."""
from suspects_lib import *

ctl, led, org, sch = cluster(start=False)
shutil.copytree(C / "data", W / "as-init")
up(*[n.start() for n in ctl + led + org + sch])
films = {}
for name in "first", "second":
    top, films[name] = package(name, 8, 100_000)
    hc("publish", top, "--title", name, must=True, quiet=True)
film_id = edition("first")
files = lambda: sum(1 for f in (org[0].data / "segments" / str(film_id)).rglob("*") if f.is_file() and f.stat().st_size >= 100_000)
say("before:", [row[5] for row in editions()], "and the origin has", files(), "segments of the first")

for n in ctl + led + org + sch: n.kill()
for n in ctl: shutil.copytree(W / "as-init" / n.name, n.wipe().data)
up(*[n.start() for n in ctl])
encoder = Encoder("news").start()
if not CONTROL:
    publisher = publish(encoder.top, "news", "--live")
    within(40, lambda: editions("--all"))
    say("meanwhile:", editions("--all"))
for n in led + org + sch: n.start()
time.sleep(15); up(*ctl, *led, *org, *sch)
if CONTROL: publisher = publish(encoder.top, "news", "--live")
say("`status` passes:", status_passes())

home = viewer("home").start(); up(home)
for name, want in films.items():
    answers = collections.Counter(status if status != 200 or sha(body) == want[path] else "wrong" for path in want for status, body, _ in [home.get(path)])
    check(answers == {200: len(want)}, f"the published film '{name}' plays: {dict(answers)}")
say("after:", editions("--all"), "and the origin has", files(), "segments of the first")
done()
