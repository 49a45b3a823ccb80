"""`rotate-keys --manifest-key` has publishers sign with the new key as soon as the servers know it, whether or not homes do. Live
viewers take what they get for forged until they have fetched every rotation that the cluster has ever made, all at once, through
the directory's share of the cap. Here each home has 100 kbps of the cap; the brief has 44 for each viewer. With `control` the
directory key is replaced instead, which costs homes as many bytes. Takes 5 minutes."""
from live_lib import *

CONTROL = "control" in sys.argv[1:]
HOMES, CAP_MBPS, EARLIER_ROUNDS = 16, 1.6, 4
LONGEST_STILL_S = 10  # Five segments, which is more than a player has buffered.

cluster()
for _ in range(EARLIER_ROUNDS):  # A year of quarterly replacements
    for key in ("--certificate", "--directory-key"):
        hc("rotate-keys", key, must=True, quiet=True)
homes = [box(f"b{i}", "--slots", 4 if i < 4 else 0).start() for i in range(HOMES)]
up(*homes)
encoder = Encoder("news", size=4_000).start()
publish(encoder.top, "news", "--live")
for home in homes:
    on_air(home, "/news/live.m3u8")
hc("set", "--cap-mbps", CAP_MBPS, must=True, quiet=True)
time.sleep(20)
players = [Player(home, "/news/live.m3u8") for home in homes]


def outcome(since):
    """Each player's longest time without a new segment, and the count of refusals."""
    until, stills = now(), []
    for player in players:
        times = [since] + [got["at"] for got in player.got if got["at"] > since and got["status"] == 200] + [until]
        stills.append(round(max(b - a for a, b in zip(times, times[1:]))))
    refused = sum(at > since for player in players for at, _, _ in player.refused)
    refused += sum(got["at"] > since and got["status"] != 200 for player in players for got in player.got)
    return sorted(stills), refused


time.sleep(5)
began = now()
time.sleep(20)
stills, refused = outcome(began)
say("before:", stills, refused)
assert max(stills) <= LONGEST_STILL_S and not refused, "the channel does not play well to begin with"

began = now()
hc("rotate-keys", "--directory-key" if CONTROL else "--manifest-key", must=True, quiet=True)
time.sleep(75)
stills, refused = outcome(began)
check(max(stills) <= LONGEST_STILL_S, f"the channel goes on; each home's longest wait for a segment, in seconds: {stills}")
check(not refused, f"requests refused: {refused}")
say("honest boxes taken for liars:", int(sum(home.m("home_sources_corrupt_total") for home in homes)), "times")
done()
