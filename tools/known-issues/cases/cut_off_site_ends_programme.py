"""A site with a publisher, an origin, a scheduler and a home is cut off, and a standby elsewhere takes over. The cut-off
encoder then ends. The home's player is told that the programme has ended, while it is on air. With `control`, that encoder runs on."""
from suspects_lib import *

ctl, led, org, sch, home = small_cluster(origins=2)
a, b = Encoder("A").start(), Encoder("B").start()
publish(a.top, "tv", "--live", "--end-after-s", "2", log="first", group=41000); on_air(home, "/tv/live.m3u8")
publish(b.top, "tv", "--standby", log="second", group=41001); wait("a standby", lambda: "Standing by" in logged("second"))
here, there = [org[0], sch[0], home], ctl + led + [org[1], sch[1]]
cut("home", (gids(home), [sch[1], org[1]])); time.sleep(12); player = Player(home, "/tv/live.m3u8"); time.sleep(4)

cut("site", (gids(*here) + [41000], there), (gids(*there) + [41001], here)); wait("the takeover", lambda: "taking over" in logged("second"), 60)
if not CONTROL: a.end()
within(30, lambda: player.ended); heal("site"); heal("home"); say("healed")
wait("the programme is on air", lambda: (text := text_of(home, "/tv/live.m3u8")) and "ENDLIST" not in text and parse(text)[-1]["msn"] > 100_000, 90)
within(20, lambda: player.ended or player.played()[-1][0] == "B")
check(not player.ended, f"a player is not told of an end while its programme goes on: it {'got one' if player.ended else 'plays on'}, after {player.played()[-1]}")
done()
