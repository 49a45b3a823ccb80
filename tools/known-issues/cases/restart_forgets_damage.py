"""The only copy of a segment is damaged, and the origin says so. The operator restarts the origin and publishes the title again.
If that exits with 0, the title must play."""

from titles_lib import *

ctl, led, org, sch = cluster()
o = org[0]
v = viewer("v").start()
up(v)
N = 6000  # the origin needs 24 s to reread them, as it would for 400 MB; a real store takes hours
media = noise("film", 188 * N)
last = {"Range": f"bytes={188 * (N - 1)}-{188 * N - 1}"}
top = write(W / "pkg", {"all.ts": media, "i.m3u8": playlist(f"#EXT-X-BYTERANGE:188@{188 * i}\nall.ts" for i in range(N))}) / "i.m3u8"
hc("publish", top, "--title", "film", must=True, quiet=True)
before = edition("film")
file = o.data / "segments" / str(before) / "2" / str(N - 1)
rotten = bytearray(file.read_bytes())
rotten[-1] ^= 1
file.write_bytes(rotten)
assert play(v, "/film/all.ts", last, tries=1)[0] == 503
wait("the origin knows", lambda: not o.healthy())
say("before the restart:", health(o))
if not CONTROL:
    v.kill()
    o.kill().start()
    wait("the origin is back", lambda: o.m("origin_lending") == 1)
    time.sleep(2)
    say("after it:", health(o))
if hc("publish", top, "--title", "film", quiet=True).returncode == 0:
    if not CONTROL:
        up(v.start())
    got = play(v, "/film/all.ts", last)
    check(got == (206, media[-188:]), f"after publishing again (edition {before}, then {edition('film')}) the segment gives {got[0]}")
done()
