"""A viewer pauses a short title for 9 minutes, and it is replaced meanwhile. The player must finish on its own edition.
It gets 404. Control: the title is not replaced. Takes 10 minutes."""

from players_lib import *

cluster()
home = viewer("home").start()
up(home)
playlist, want = package("film", 40, 50_000, seed="first")
hc("publish", playlist, "--title", "film", must=True, quiet=True)
urls = links(home, "/film/i.m3u8")
say("before the pause:", [home.get(url)[0] for url in urls[:5]])
if not CONTROL:
    hc("publish", package("film", 40, 50_000, seed="second")[0], "--title", "film", must=True, quiet=True)
time.sleep(540)
answers = [(url, *home.get(url)[:2]) for url in urls[5:]]
check(
    all(status == 200 and sha(body) == want[url.split("?")[0]] for url, status, body in answers),
    f"the rest plays after the pause: {dict(collections.Counter(status for _, status, _ in answers))}",
)
finish()
