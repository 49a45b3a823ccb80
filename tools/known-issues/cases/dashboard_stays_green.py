"""After its host's calendar is set back, an open dashboard page keeps its last green header while every server is dead.
With `control`, the calendar is left alone."""

from operator_lib import *

controls, ledgers, origins, schedulers = cluster()
playlist, want = package("film", n=60, size=100_000)
lenders = [box("a").start(), box("b").start()]
home = viewer("home").start()
up(*lenders, home)
hc("publish", playlist, "--title", "film", "--preheat", must=True)

offset = W / "offset"
offset.write_text("+0\n")
calendar = {**shifted(0), "FAKETIME_TIMESTAMP_FILE": str(offset), "FAKETIME_CACHE_DURATION": "1"}
del calendar["FAKETIME"]
spawn(
    [HC, "dashboard", "--cluster", C, "--listen", "127.0.0.1:7800", "--homes", f"127.0.0.1:{home.port + 2}"],
    "dashboard",
    env={**os.environ, **calendar},
)
wait("the dashboard", lambda: get(7800, "/dashboard.json")[0] == 200)
load = Load([home], want, gap=1)
page = Browser("http://127.0.0.1:7800/")
wait("a green header", lambda: page.header()[0] == "good")
say("before:", page.header())

if "control" not in sys.argv:
    offset.write_text("-300\n")
time.sleep(6)
for node in controls + ledgers + origins + schedulers + lenders:
    node.kill()
killed = now()
while now() < killed + 45 and page.header()[0] == "good":
    time.sleep(1)
tone, words = page.header()
page.screenshot("after")
say("the viewer's last answers:", load.summary(now() - 20))
say("servers on the page:", page.text("#servers"))
check(tone != "good", f"the header is not green {now() - killed:.0f} s after all 9 servers and both boxes died (it is {tone}: {words!r})")
done()
