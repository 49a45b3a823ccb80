"""Origins fill a library into empty caches only in the operator's hours and within a budget. A viewer and a preheat pass both. Takes 5 minutes."""
from rig import *

ctl, led, org, sch = cluster()
boxes = [box(f"box{i}", "--slots", "4", "--cache-gb", "2").start() for i in range(4)]
home = viewer("home").start(); up(*boxes, home)
sent = lambda: org[0].m("origin_egress_bytes_total") / 1e6
def over(seconds): before = sent(); time.sleep(seconds); return sent() - before
hour = lambda ahead: time.strftime("%H:%M", time.gmtime(time.time() + 3600 * ahead))
for bad in (["--fill-hours", "1-6"], ["--fill-hours", "01:00-06:00 Mars/Olympus"], ["--fill-mbps", "-1"], ["--fill-mbps", "fast"]):
    check(hc("set", *bad).returncode == 2, f"{bad} is refused")
hc("set", "--fill-hours", f"{hour(2)}-{hour(3)}", must=True)
wants = {}
for name in "abcdefgh":
    top, wants[name] = package(name, n=64, size=200_000); hc("publish", top, "--title", name, must=True, quiet=True)
check((mb := over(30)) < 1, f"outside the hours, {mb:.1f} MB in 30 s")
check(hc("publish", package("hot", n=32)[0], "--title", "hot", "--preheat", "--preheat-timeout-s", 90).returncode == 0, "a preheat passes them")
load = Load([home], wants["a"], gap=1); time.sleep(15)
check(all(row["status"] == 200 and row["ok"] for row in load.stop().rows), f"and a viewer: {load.summary()}")
time.sleep(15)
hc("set", "--fill-hours", f"{hour(-1)}-{hour(1)}", "--fill-mbps", 4, must=True)
check(20 < (mb := over(60)) < 40, f"at 4 Mbps, which is 30 MB a minute: {mb:.1f} MB")
hc("set", "--fill-mbps", "any", must=True)
check((mb := over(30)) > 30, f"without a budget, {mb:.1f} MB in 30 s")
status = hc("status").stdout; say(status)
check("Filling      in the hours" in status and "Saved, net of filling: -" in status, "status says what it has cost")
done()
