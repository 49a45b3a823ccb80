"""In a large fleet homes poll minutes apart, so a revoked home plays on under the grants that it has. A burst of polls stands in for
the fleet. With `control`, the fleet is small."""

from keys_lib import *
from concurrent.futures import ThreadPoolExecutor

ctl, led, org, sch = cluster()
b, home = box("b", "--upload-mbps", "100").start(), viewer("home").start()
up(b, home)
playlist, want = package("film", 64, 100_000)
paths = list(want)
hc("publish", playlist, "--title", "film", "--preheat", must=True)


def poll(scheduler):
    c = http.client.HTTPConnection("127.0.0.1", scheduler.port)
    for _ in range(1500):
        c.request("GET", f"/directory/head?after={2**50}")
        wait_ms = json.loads(c.getresponse().read())["pollAfterMs"]
    return wait_ms


def spaced():
    with ThreadPoolExecutor(16) as pool:
        return min(list(pool.map(poll, sch * 8))[-2:]) > 40_000


if "control" not in sys.argv:
    wait("polls 40 s apart", spaced, 200)
    wait("both homes' next polls", lambda: min(n.m("directory_unchecked_seconds") for n in (b, home)) > 2, 100)
    if max(n.m("directory_unchecked_seconds") for n in (b, home)) > 15:
        wait("a poll", lambda: spaced() and max(n.m("directory_unchecked_seconds") for n in (b, home)) < 15, 300)

for path in paths[:2]:
    say(path, home.get(path)[0])
    time.sleep(1)
hc("revoke", "--box", home.id, must=True)
revoked = now()
time.sleep(5)
sent = b.m("box_uploaded_bytes_total")
played = []
for path in paths[2:16]:
    if home.get(path)[0] == 200:
        played.append(round(now() - revoked, 1))
    elif not played:
        break
    time.sleep(0.5)
sent = b.m("box_uploaded_bytes_total") - sent
check(sent == 0, f"from 5 s after `revoke` the box sends it nothing: it sent {sent:.0f} bytes, and the home played at {played} s")
done()
