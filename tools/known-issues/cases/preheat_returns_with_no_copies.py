"""A small pilot has four schedulers and two boxes. When publish --preheat exits with 0, boxes must hold every segment."""

from titles_lib import *

SCHEDULERS = 2 if CONTROL else 4
more = "".join(
    f"[[region.scheduler]]\nport = {p}\nadmin_port = {p + 1}\nmetrics_port = {p + 2}\n" for p in range(7320, 7300 + 10 * SCHEDULERS, 10)
)
(W / "c.toml").write_text(toml(1, 1, 400) + more)
hc("init", "--config", W / "c.toml", quiet=True, must=True)
servers = [
    server(role, i).start() for role, n in (("control", 3), ("ledger", 3), ("origin", 1), ("scheduler", SCHEDULERS)) for i in range(n)
]
up(*servers)
boxes = [box(f"b{i}").start() for i in range(2)]
up(*boxes)
time.sleep(15)

N = 512
top, want = package("film", N, 5_000)
if hc("publish", top, "--title", "film", "--preheat", "--preheat-timeout-s", "90").returncode == 0:
    time.sleep(20)  # it does not come later either
    held = {p.name for b in boxes for p in b.data.rglob("segments/0/2/[0-9]*")}
    check(len(held) == N, f"--preheat exited with 0, and {N - len(held)} of {N} segments are on no box")
else:
    assert not CONTROL
done()
