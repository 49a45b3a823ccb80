"""Control's hosts are set up again with the folders that `init` made, while a channel is on air. The other servers run on, but for a
minute they and control cannot reach each other. Nobody gives a command. In the control, control is cut off alike, and keeps its disks."""
from suspects_lib import *

ctl, led, org, sch = cluster(start=False)
shutil.copytree(C / "data", W / "as-init")
others = led + org + sch
up(*[n.start() for n in ctl + others])
home, lender = viewer("home").start(), box("lender").start(); up(home, lender)
top, want = package("film", 8, 100_000)
hc("publish", top, "--title", "film", "--preheat", must=True, quiet=True)
encoder = Encoder("news").start()
publisher = publish(encoder.top, "news", "--standby")
on_air(home, "/film/i.m3u8"); on_air(home, "/news/live.m3u8")
cached = lambda: int(lender.m("box_cache_segments"))
before = cached()

cut("site", (gids(*others), ctl), (gids(*ctl), others))
for n in ctl:
    n.kill()
    if not CONTROL: shutil.copytree(W / "as-init" / n.name, n.wipe().data)
for n in ctl: n.start()
answers, until = collections.Counter(), now() + 70
while now() < until:
    answers[home.get("/film/i.m3u8")[0]] += 1; time.sleep(1)
check(set(answers) == {200}, f"the published film plays throughout: {dict(answers)}")
check(cached() >= len(want), f"the box keeps its copy of the film: it had {before} segments, and has {cached()}")
heal("site"); time.sleep(10); up(*ctl, *others)

check(publisher.poll() is None, f"the publisher is still running: status {publisher.poll()}, {notices('news')[-1:]}")
wanted = encoder.n
def newest():
    listed = parse(text_of(home, "/news/live.m3u8"))
    status, body = play(home, urllib.parse.urljoin("/news/live.m3u8", listed[-1]["uri"]), tries=1) if listed else (0, b"")
    return made(body)[2] if status == 200 else -1
check(bool(within(30, lambda: newest() >= wanted)), f"the channel carries on: the home has segment {newest()}, and the encoder {encoder.n - 1}")
done()
