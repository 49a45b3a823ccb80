"""The only origin dies between a player's two reloads, just after a new segment. The manual says that players then see the last
manifest. They do for 15 s, and then get 503, although the schedulers answer and the gateway still has the playlist."""

from live_lib import *

control = "control" in sys.argv  # the player reloads once more before the origin dies
_, _, (origin,), _, home = small_cluster()
encoder = Encoder("A", seconds=4).start()
publish(encoder.top, "tv", "--live")
on_air(home, "/tv/live.m3u8")
time.sleep(10)
indexes = lambda: max(int(f.name) for f in (origin.data / "segments" / "0" / "0").iterdir() if f.name.isdigit())


def next_index():
    seen = indexes()
    wait("a new index", lambda: indexes() > seen)
    time.sleep(0.5)


next_index()
home.get("/tv/live.m3u8")
next_index()
if control:
    home.get("/tv/live.m3u8")
origin.kill()
began, answers = now(), []
while now() < began + 30:
    st, body, _ = home.get("/tv/live.m3u8")
    answers.append((round(now() - began), st, body[:60] if st != 200 else ""))
    time.sleep(2)
failed = [a for a in answers if a[1] != 200]
check(
    not failed,
    f"with the origin down, players see the last manifest: {len(failed)} of {len(answers)} reloads failed, the first {failed[:1]}",
)
done()
