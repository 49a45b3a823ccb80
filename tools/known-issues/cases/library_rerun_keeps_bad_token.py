"""An in-place library gets a wrong token by source-headers. The operator publishes the library again, with the right one.
If that exits with 0, the title must play."""

from titles_lib import *

ctl, led, org, sch = cluster(origins=2)
v = viewer("v").start()
up(v)
files = web_package("/film", 10, 50_000)
store = Store(9000, files, lambda h: h.headers.get("Authorization") != "Bearer RIGHT" and h.reply(401, b""))
(W / "library.csv").write_text(f"title,playlist\nfilm,{store.url}/film/i.m3u8\n")
publish = lambda: hc("publish", "--library", W / "library.csv", "--in-place", "--header", "Authorization: Bearer RIGHT")
assert publish().returncode == 0
hc("source-headers", "--header", "127.0.0.1=Authorization: Bearer WRONG", must=True)
if CONTROL:
    (C / "library-stamps.json").unlink()
if publish().returncode == 0:
    time.sleep(8)
    got = [play(v, f"/film/s{i}.ts", tries=2)[0] for i in (0, 5, 9)]
    say("origin-0:", health(org[0]))
    check(got == [200] * 3, f"after a publish with the right token, segments give {got}")
done()
