"""A gateway has numbered on across a new edition. It restarts, forgets that, and the media sequence goes back."""

from live_lib import *

control = "control" in sys.argv  # the gateway keeps running
*_, home = small_cluster()
encoder = Encoder("A").start()
first = publish(encoder.top, "tv", "--live", log="first")
on_air(home, "/tv/live.m3u8")
player = Player(home, "/tv/live.m3u8")
wait("30 s of the channel", lambda: encoder.n > 20)
first.kill()
encoder.crash()
encoder = Encoder("B").start()
publish(encoder.top, "tv", "--live", log="second")
wait("the new edition", lambda: any(m[0] == "B" for m in player.played()))
time.sleep(4)
numbers = lambda: [seg["msn"] for seg in parse(home.get("/tv/live.m3u8")[1].decode())]
before = numbers()
if not control:
    up(home.kill().start())
on_air(home, "/tv/live.m3u8")
after = numbers()
check(after[0] >= before[0] and after[-1] >= before[-1], f"the media sequence never goes back: it was {before} and is now {after}")
done()
