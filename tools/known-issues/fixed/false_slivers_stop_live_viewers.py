"""One relay of a live channel tells its viewers that it holds slivers 7 and 8. They must play on from other sources. Each that
bids at it stops with status 70. Control: the proxy passes the relay's true words on."""

from liar_lib import *

RUNGS_AT = 53  # In a Have: 51 bytes of fields and 2 of the group's header. Each rung then has 4 of segments and 2 of slivers.


def claim_slivers(have):
    for at in range(RUNGS_AT, len(have), 6) if not CONTROL else []:
        struct.pack_into("<IH", have, at, 0, 1 << 7 | 1 << 8)


cluster(cap=6)  # too little for all viewers, so that they use relays
boxes = [home_at(f"box{i}", f"127.1.{i}.1") for i in range(4)]
viewers = [home_at(f"viewer{i}", f"127.2.{i}.1", "--slots", 0) for i in range(4)]
up(*[home.start() for home in boxes + viewers])
publish(Encoder("encoder", size=250_000).start().top, "tv", "--live")
for home in viewers:
    on_air(home, "/tv/live.m3u8")
players = [Player(home, "/tv/live.m3u8") for home in viewers]
sent = lambda home: home.m("box_uploaded_bytes_total")
wait("a relay at work", lambda: max(map(sent, boxes)) > 1_000_000)

liar = Liar(max(boxes, key=sent), HAVE, claim_slivers)
began, honest = now(), [home for home in boxes + viewers if home is not liar.node]
time.sleep(60)
if not liar.passed:
    raise RuntimeError("the relay told nobody anything")
stopped = [home for home in honest if home.p.poll() is not None]
for home in stopped:
    say(home.name, "stopped with", home.p.returncode, last_error(home))
played = [sum(got["status"] == 200 and got["at"] > began for got in player.got) for player in players]
check(not stopped, f"no honest home stops: {len(stopped)} of {len(honest)} did, after {liar.passed} words of one relay; viewers played {played}")
done()
