"""Both origins are stopped cleanly under an event, and come back 10 s apart. The publisher gives the second its 30 s, but its standby, on a second
encoder, takes that for a failure and leaps, so the event loses its past. With `twice` the standby has the same encoder, and has been restarted once.
With `control` the standby has been stopped beforehand."""
from origins_lib import *

ctl, led, org, sch = cluster(origins=2)
event = Event(20_000); second = event if MODE == "twice" else Event(21_000, name="second"); publisher = event.publish()
def stand_by(name):
    p = spawn([HC, "publish", second.top, "--title", event.name, "--standby", "--cluster", C], name)
    wait("it stands by", lambda: "Standing by for match" in log(name)); time.sleep(2); return p
if MODE == "twice": stand_by("earlier").terminate()
standby = stand_by("standby"); home = new_home("home")
if CONTROL: standby.terminate(); standby.wait()
def window():
    text = fetch(home, "/match/live.m3u8", 4)[1].decode(); return int(re.search(r"MEDIA-SEQUENCE:(\d+)", text)[1]), text.count("#EXTINF")
before = window()
for o in org: o.p.terminate()
for o in org: o.p.wait()
org[0].start(); time.sleep(10); org[1].start(); up(*org); time.sleep(8); after = window(); say(log("publisher")[-2:], log("standby")[-3:])
check(after[0] == before[0] and after[1] > before[1] + 3, f"an event keeps its past through a clean restart of its origins: (first number, segments) went from {before} to {after}")
done()
