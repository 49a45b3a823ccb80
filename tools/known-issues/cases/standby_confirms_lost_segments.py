"""One of two origins is away, and the publisher spools. It dies, and a standby with the same cluster folder takes over. The other origin then gets
a new disk, and the first returns. The standby exits with 0, though the recording lists segments that no origin has and that are still in the spool.
With `control` the standby is started only after the publisher's death, and so takes the spool on."""
from origins_lib import *

ctl, led, (stays, away), sch = cluster(origins=2)
event = Event(20_000); publisher = event.publish()
stand_by = lambda: spawn([HC, "publish", event.top, "--title", event.name, "--standby", "--end-after-s", 2, "--cluster", C], "standby")
if not CONTROL: standby = stand_by()
time.sleep(6); away.kill(); time.sleep(13); publisher.kill()
if CONTROL: standby = stand_by()
wait("the takeover", lambda: any("taking over" in line for line in log("standby"))); time.sleep(5); event.end()
wait("the end", lambda: any("Waiting for a second copy" in line for line in log("standby")))
if failed := event.watch(new_home("before")): raise RuntimeError(f"the recording was not whole at its end: {failed}")
stays.kill().wipe().start(); away.start(); status = standby.wait(160); time.sleep(5)
say("the standby exits with", status, log("standby")[-3:], "; the spool has", sum(p.is_file() for p in (C / "spool").rglob("*")), "files;", health(stays))
failed = event.watch(new_home("after"), tries=1, failures=3)
check(status != 0 or len(failed) <= 1, f"a recording that is confirmed plays, but for the dead publisher's last second: {len(failed)} or more segments do not {list(failed.items())[:1]}")
done()
