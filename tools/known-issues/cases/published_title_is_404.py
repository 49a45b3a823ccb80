"""One of two schedulers hangs. A box that was off while a title was published starts, and its player asks for the title.
It must get the title, or 503. It gets 404, which players take as final. Control: no scheduler hangs."""

from players_lib import *

_, _, _, schedulers = cluster()
home = viewer("home").start()
up(home)
home.kill()
shutil.copytree(home.data, W / "homes/before")
playlist, _ = package("new", 5, 50_000)
hc("publish", playlist, "--title", "new", must=True, quiet=True)
if not CONTROL:
    schedulers[0].pause()

answers = []
for start in range(10):  # the box tries the schedulers in random order
    shutil.rmtree(home.data)
    shutil.copytree(W / "homes/before", home.data)
    (home.data / "box.json").unlink()
    home.start()
    for _ in range(3000):
        if (home.data / "box.json").exists():
            break
        time.sleep(0.01)
    status, body, _, took = timed(home, "/new/i.m3u8")
    answers.append(status)
    say(f"start {start}: {status} after {took:.1f} s", body[:50] if status != 200 else "")
    home.kill()
check(404 not in answers, f"a published title is never 404: {collections.Counter(answers)}")
finish()
