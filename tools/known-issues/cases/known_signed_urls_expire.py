"""An in-place title's segment URLs are signed and expire, while the top URL lasts and lists fresh ones.
The title must play on."""

from titles_lib import *

ctl, led, org, sch = cluster()
v = viewer("v").start()
up(v)
files, signature = web_package("/film", 10, 50_000), [1]


def sign(h):
    if h.path.endswith(".m3u8"):
        return h.reply(200, playlist(f"s{i}.ts?sig={signature[0]}" for i in range(10)))
    return not h.path.endswith(f"sig={signature[0]}") and h.reply(403, b"")


if hc("publish", Store(9000, files, sign).url + "/film/i.m3u8", "--title", "film", "--in-place").returncode == 0:
    if not CONTROL:
        signature[0] = 2
    got = [play(v, f"/film/s{i}.ts", tries=4)[0] for i in (0, 9)]
    say("origin:", health(org[0]))
    check(got == [200, 200], f"after the signatures have expired, segments give {got}")
else:
    assert not CONTROL
done()
