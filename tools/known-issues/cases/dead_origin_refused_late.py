"""The only origin is dead and no box holds a segment, so nothing can supply it. The changelog promises 503 within 2 s.
It takes over 6 s, and blames the cap. Control: the origin lives, and has lost the segment."""

from players_lib import *

_, _, origins, _ = cluster()
home = viewer("home").start()
up(home)
playlist, _ = package("film", 60, 20_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
wait("the title", lambda: home.get("/film/i.m3u8")[0] == 200)
if CONTROL:
    for number in (10, 30, 50):
        (origins[0].data / f"segments/0/2/{number}").unlink()
else:
    origins[0].kill()
    time.sleep(10)
answers = [timed(home, f"/film/s{number}.ts") for number in (10, 30, 50)]
for status, body, _, took in answers:
    say(status, f"{took:.1f} s", body[:100])
check(
    all(a[0] == 503 for a in answers) and min(a[3] for a in answers) < 2.5,
    f"503 within 2 s: the quickest took {min(a[3] for a in answers):.1f} s",
)
finish()
