"""Four players read different 15 MB segments steadily, at 30 Mbps each, from a box with 1 GB. Only a player that is not
reading should lose its segment. They take turns to lose theirs, and each is fetched many times. Control: two players."""

from players_lib import *

PLAYERS = 2 if CONTROL else 4
_, _, origins, _ = cluster(cap=2000)
want = {}
for n in range(PLAYERS):
    playlist, hashes = package(f"film{n}", 1, 15_000_000)
    want.update(hashes)
    hc("publish", playlist, "--title", f"film{n}", must=True, quiet=True)
home = viewer("home")
home.env = ONE_GB
up(home.start())
outcomes = []


def play(path):
    player = http.client.HTTPConnection("127.0.0.1", home.port + 4, timeout=30)
    player.connect()
    player.sock.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 1 << 17)
    player.request("GET", path)
    answer = player.getresponse()
    body = b""
    while part := answer.read(75_000):
        body += part
        time.sleep(0.02)
    outcomes.append(answer.status if answer.status != 200 or sha(body) == want[path] else f"cut at {len(body)}")


players = [threading.Thread(target=play, args=(path,)) for path in want]
for p in players:
    p.start()
for p in players:
    p.join()
fetched = home.metrics()['viewer_bytes_total{source="central"}']
check(all(o in (200, 503) for o in outcomes), f"every answer is whole or a refusal: {outcomes}")
check(fetched < 1.6 * 15e6 * PLAYERS, f"{fetched / 1e6:.0f} MB came from central for {15 * PLAYERS} MB played")
finish()
