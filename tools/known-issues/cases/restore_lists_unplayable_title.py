"""A title is unpublished after control's backup, and the manifest key is then replaced and retired. The restore lists the title again, but
nothing can play it until it is published again. With `control` the old key is not retired."""
from replicas_lib import *

ctl, led, org, sch = cluster(); P = {n: package(n, 3, 20_000) for n in ("film", "other")}
for n in P: hc("publish", P[n][0], "--title", n, must=True, quiet=True)
hc("control", "backup", W / "control.gz", must=True); hc("unpublish", "--title", "film", must=True)
hc("rotate-keys", "--manifest-key", must=True)
if not CONTROL: hc("rotate-keys", "--manifest-key", "--retire", must=True)
hc("unpublish", "--title", "other", must=True)  # after the retirement: the trigger left out, in the same cluster
for n in ctl: n.kill().wipe()
hc("control", "restore", W / "control.gz", must=True, quiet=True); up(*[n.start() for n in ctl]); v = viewer("v").start(); up(v); time.sleep(3)
def plays(name):
    r = v.get(f"/{name}/s0.ts"); say(name, r[0], r[1][:80] if r[0] != 200 else ""); return r[0] == 200 and sha(r[1]) == P[name][1][f"/{name}/s0.ts"]
assert within(20, lambda: plays("other")); hc("titles")
check(within(15, lambda: plays("film")), "the restore undoes `unpublish`, and the title plays"); hc("status"); hc("explain", "--title", "film")
if hc("publish", P["film"][0], "--title", "film").returncode == 0: check(within(15, lambda: plays("film")), "it plays after `publish`")
done()
