"""The origin is away for 40 s, and a new period begins meanwhile. The publisher catches up 32 MB of the first period,
and then jumps to the second. The segments between are in the encoder's window, but are never published."""

from live_lib import *

control = "control" in sys.argv  # the same outage within one period
_, _, (origin,), _, home = small_cluster()
second = [10**6]
encoder = DashEncoder("A", lambda n: ("one" if n < second[0] or control else "two", ["video"]), window=60, size=4_000_000).start()
publish(encoder.top, "tv", "--live")
on_air(home, "/tv/live.mpd")
origin.kill()
second[0] = encoder.n + 18
wait("the second period", lambda: encoder.n > second[0] + 1)
up(origin.start())


def starts():
    st, text, _ = home.get("/tv/live.mpd")
    return [round(s["start"]) for s in mpd(text)[1]] if st == 200 else [0]


last = 2 * encoder.n
wait("the publisher has caught up", lambda: max(starts()) >= last)
time.sleep(5)
listed = starts()
missing = [t for t in range(listed[0], last, 2) if t not in listed]
check(
    not missing,
    f"every segment in the encoder's window is published: {len(missing)} are not, at {missing} s; notices: {[n for n in notices('tv') if 'Trying' not in n]}",
)
encoder.crash()
shutil.rmtree(encoder.dir)
shutil.rmtree(origin.kill().data)
done()
