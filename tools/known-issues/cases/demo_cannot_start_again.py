"""The demo often fails to start again once an in-place title's source has gone, and does not say why.
With `control`, the source stays up."""

from operator_lib import *

demo = Demo().must_start()
playlist, _ = package("film", n=4, size=50_000)
source = spawn([sys.executable, "-m", "http.server", "9000", "--bind", "127.0.0.1", "--directory", playlist.parent], "source")
wait("the source", lambda: get(9000, "/i.m3u8")[0] == 200)
hc("publish", "http://127.0.0.1:9000/i.m3u8", "--title", "film", "--in-place", must=True)
demo.ctrl_c()
if "control" not in sys.argv:
    source.kill()

# It is a race between the origin's first look at the source and the demo's look at the origin.
for attempt in range(1, 6):
    started = demo.start(patience=60)
    check(started, f"restart {attempt}: the demo prints its address within 60 s")
    if not started:
        say("the demo printed:", repr(demo.log.read_text().replace(str(W), "")))
        say("unwell:", [line for line in hc("status", quiet=True).stdout.splitlines() if "unhealthy" in line])
    demo.ctrl_c()
    if not started:
        break
done()
