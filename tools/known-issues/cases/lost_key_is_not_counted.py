"""Every origin loses the file of a title's content key, so the title cannot start. status must say so."""

from titles_lib import *

ctl, led, org, sch = cluster()
v = viewer("v").start()
up(v)
top, want = package("film", 5, 50_000, head='#EXT-X-KEY:METHOD=AES-128,URI="k.key"\n')
(top.parent / "k.key").write_bytes(noise("key", 16))
hc("publish", top, "--title", "film", must=True)
file, path = ("2/0", "/film/s0.ts") if CONTROL else ("255/0", "/film/k.key")  # the control loses a segment instead
(org[0].kill().data / "segments" / str(edition("film")) / file).unlink()
org[0].start()
wait("the origin serves", lambda: play(v, "/film/s4.ts")[0] == 200)
answers = [play(v, path)[0] for _ in range(2)]
time.sleep(10)
say(path, "gives", answers, "; origin:", health(org[0]), "; lacking", org[0].m("origin_segments_lacking"))
status = hc("status", quiet=True).returncode
check(200 in answers or not org[0].healthy(), f"a lost file makes the origin unhealthy; status exits with {status}")
done()
