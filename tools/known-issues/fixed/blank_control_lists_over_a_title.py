"""After an outage of all servers, control's hosts come back with the folders that `init` made, and one origin with an empty disk.
A film is published, and a home enrols. Then the other servers return with their disks. In the control both come after them."""
from suspects_lib import *

ctl, led, org, sch = cluster(origins=2, start=False)
shutil.copytree(C / "data", W / "as-init")
up(*[n.start() for n in ctl + led + org + sch])
top, first = package("first", 8, 100_000)
hc("publish", top, "--title", "first", must=True, quiet=True)
early = viewer("early").start(); up(early); early_id = early.id; early.kill()

for n in ctl + led + org + sch: n.kill()
for n in ctl: shutil.copytree(W / "as-init" / n.name, n.wipe().data)
org[0].wipe()
others = led + org[1:] + sch
if CONTROL:
    for n in others: n.start()
    time.sleep(10)
up(*[n.start() for n in ctl + org[:1]][:3])
top, news = package("news", 8, 100_000)
hc("publish", top, "--title", "news", "--one-copy", must=True)
boxes = [box(f"box{i}") for i in range(4)]
for one in boxes: one.env["HEARTHCAST_JAVA_OPTS"] = os.environ["HEARTHCAST_JAVA_OPTS"] + " -Xmx48m"
boxes[0].start()
wait("a box has enrolled", (boxes[0].data / "identity.json").exists, 60)
if not CONTROL:
    for n in others: n.start()
for one in boxes[1:]: one.start()
time.sleep(15); up(*ctl, *led, *org, *sch, *boxes)
check(boxes[0].id != early_id, f"the box has an id of its own: {boxes[0].id}, where the first home has {early_id}")
check(status_passes(60), "`status` passes")
say("editions:", editions("--all"))

home = viewer("home").start(); up(home)
for name, want in ("first", first), ("news", news):
    answers = collections.Counter(status if status != 200 or sha(body) == want[path] else "wrong" for path in want for status, body, _ in [home.get(path)])
    check(answers == {200: len(want)}, f"the published film '{name}' plays: {dict(answers)}")
done()
