"""While `publish --library` runs, nobody can fetch the whole directory. Commands fail with "control has no leader in reach", and an emptied scheduler does not start."""

from replicas_lib import *

ctl, led, org, sch = cluster()
v = viewer("v").start()
up(v)
for i in range(20_000):
    package(f"clip{i:05}", n=1, size=500)
publisher = spawn([HC, "publish", "--library", W / "pkg", "--cluster", C], "library")
wait("3,000 titles", lambda: ctl[0].m("control_titles") >= 3_000, 200)
if CONTROL:
    publisher.kill()

sch[1].kill().wipe().start()
began = now()
results = {}


def run(*args):
    results[args[0]] = hc(*args, quiet=True)


threads = [
    threading.Thread(target=run, args=a)
    for a in (["titles"], ["revoke", "--box", v.id], ["drain", "--region", "r", "--index", 1, "--undo"])
]
for t in threads:
    t.start()
for t in threads:
    t.join()
refilled = within(max(1, 30 - (now() - began)), sch[1].healthy)
say(f"after {now() - began:.0f} s there are {ctl[0].m('control_titles'):.0f} titles; control is healthy: {all(n.healthy() for n in ctl)}")
for name, r in results.items():
    if "no leader" in r.stderr:
        say(name, "exits", r.returncode, repr(r.stderr))
check(
    not any("no leader" in r.stderr for r in results.values()),
    f"commands reach a healthy control: exits { {k: r.returncode for k, r in results.items()} }",
)
check(refilled, f"a scheduler with an empty folder refills itself within 30 s: {health(sch[1])}")
publisher.kill()
shutil.rmtree(W / "pkg")
done()
