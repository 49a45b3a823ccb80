"""A publish on a 2 Mbps line has made steady progress for over two minutes when the line breaks for 3 s.
It must keep trying, and finish."""

from titles_lib import *

ctl, led, org, sch = cluster()
top, want = package("film", 28, 2_000_000)
line = Line(org, 250_000)
p = spawn([HC, "publish", top, "--title", "film", "--cluster", line.folder], "publish")
wait("the upload begins", lambda: line.sent > 500_000)
time.sleep(20 if CONTROL else 125)
assert p.poll() is None  # the control has the same cut, but early
say(f"{line.sent / 1e6:.0f} MB have crossed the line; it is cut for 3 s")
cut_at = now()
line.cut(3)
line.rate = 20_000_000  # fast from here on, to keep the case short
rc = p.wait(120)
check(rc == 0 and edition("film") is not None, f"publish exits with {rc}, within {now() - cut_at:.0f} s of the cut: {said()[-1:]}")
done()
