"""The origin has lost a title, and every request for it is refused. `explain` says of it just what it says of a title that plays."""

from replicas_lib import *
import re

ctl, led, org, sch = cluster()
hc("publish", package("lost", n=8, size=20_000)[0], "--title", "lost", must=True, quiet=True)
if not CONTROL:
    org[0].kill().wipe().start()
    wait("the origin", lambda: "missing" in health(org[0])[1])
hc("publish", package("kept", n=8, size=20_000)[0], "--title", "kept", must=True, quiet=True)
v = viewer("v").start()
up(v)
wait("a title plays", lambda: v.get("/kept/s1.ts")[0] == 200, 30)
answer = v.get("/lost/s1.ts")[0]
say("the other title gets", answer)
said = {name: hc("explain", "--title", name).stdout for name in ("lost", "kept")}
alike = len({re.sub(r"[\d.]+", "", text.replace(name, "", 1)) for name, text in said.items()}) == 1
check(answer == 200 or not alike, "`explain` says why a title is refused")
done()
