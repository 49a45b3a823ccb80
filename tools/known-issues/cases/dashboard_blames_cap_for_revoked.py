"""When a sampled home is revoked, the dashboard blames boxes and the cap, and its chart of refusals shows none.
With `control`, the home is not revoked."""

from operator_lib import *

cluster()
playlist, want = package("film", n=200, size=20_000)
home = viewer("home").start()
up(box("a").start(), home)
hc("publish", playlist, "--title", "film", must=True)
spawn([HC, "dashboard", "--cluster", C, "--listen", "127.0.0.1:7800", "--homes", f"127.0.0.1:{home.port + 2}"], "dashboard")
wait("the dashboard", lambda: get(7800, "/dashboard.json")[0] == 200)
page = Browser("http://127.0.0.1:7800/")
load = Load([home], want, gap=0.5)
time.sleep(3)
if "control" not in sys.argv:
    hc("revoke", "--box", home.id, must=True)
time.sleep(20)

refused = home.m("viewer_refusals_total")
said = page.header()[1] + " " + page.text("#alarms")
chart = page.text("#home-charts figure:nth-child(2)")
charted = page.js("[...document.querySelectorAll('#home-charts figure:nth-child(2) b')].some((b) => parseFloat(b.innerText) > 0)")
say("answers:", load.summary()["by"], "| tiles:", page.text("#tiles"))
check("boxes cannot send it" not in said, f"the dashboard does not blame boxes and the cap ({said!r})")
check(refused == 0 or charted, f"the chart shows the home's {refused:.0f} refusals ({chart!r})")
done()
