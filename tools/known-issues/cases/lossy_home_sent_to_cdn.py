"""A home's line loses half of its datagrams each way, while both schedulers and the origin are well. Its players must stay
at the gateway. Some are sent to the CDN, outside the cap and the hashes. Control: no loss."""

from players_lib import *

_, _, origins, schedulers = cluster()
home = viewer("home").start()
up(home)
playlist, want = package("film", 1000, 2_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
hc("set", "--title", "film", "--fallback", "http://127.0.0.1:9000/film/i.m3u8", must=True)
hc("set", "--cap-mbps", "0", must=True)
time.sleep(2)  # a shortage, in which only 503 is allowed
if not CONTROL:
    nft(
        f"table ip loss {{ chain i {{ type filter hook input priority 0; udp dport {home.port} numgen random mod 2 0 drop; udp sport {home.port} numgen random mod 2 0 drop; }}; }}"
    )
answers = collections.Counter()
end = now() + 100
while now() < end and not answers[302]:
    answers[timed(home, "/film/i.m3u8")[0]] += 1
    time.sleep(0.3)
check(not answers[302], f"no redirect while schedulers are well ({[s.healthy() for s in schedulers]}): {dict(+answers)}")
finish()
