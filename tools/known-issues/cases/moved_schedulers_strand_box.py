"""A box is switched off while its cluster's two schedulers are moved, one at a time. It comes back with the new join.json and never finds them.
With `control` only one scheduler is moved."""

from rig import *
from core_lib import *

ctl, org, sch = small_cluster()
playlist, want = package("film", 4, 50_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
home = box("home").start()
up(home)
assert home.get("/film/s0.ts")[0] == 200
home.p.terminate()
home.p.wait()
for k, scheduler in enumerate(sch[:1] if CONTROL else sch):
    move(scheduler, 7400 + 10 * k)
assert "7400" in (C / "join.json").read_text()
home.start()
end = now() + 90
answer = (0,)
while now() < end and answer[0] != 200:
    time.sleep(1)
    answer = home.get("/film/s3.ts")
other = viewer("new").start()
up(other)
assert other.get("/film/s3.ts")[0] == 200, "a new home does not play either"
check(
    answer[0] == 200,
    f"the box plays again within 90 s: {answer[0]} {answer[1][:80] if answer[0] != 200 else ''}; health {get(home.port + 2, '/health')[:2]}",
)
done()
