"""Both origins crash under an event that has had a standby, so its publisher leaps. No disk is lost. The new index still names segments that were
never stored, so both origins stay unhealthy after the end. With `control` they are stopped cleanly, and there is no leap."""
from origins_lib import *

ctl, led, org, sch = cluster(origins=2)
event = Event(20_000); publisher = event.publish()
standby = spawn([HC, "publish", event.top, "--title", event.name, "--standby", "--cluster", C], "standby")
wait("it stands by", lambda: "Standing by for match" in log("standby")); time.sleep(2); standby.terminate()
for o in org: o.p.terminate() if CONTROL else o.kill()
time.sleep(3); n = len(event.made)
for o in org: o.p.wait(); o.start()
wait("it goes on", lambda: all(sum(media_files(o).values()) > n for o in org)); event.finish(publisher); time.sleep(3)
check(within(15, status_passes), f"origins that have lost nothing are healthy: {[health(o) for o in org]} {[media_files(o) for o in org]}")
done()
