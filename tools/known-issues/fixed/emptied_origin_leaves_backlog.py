"""One of two origins returns with an empty disk, while viewers need 80% of the cap. The other soon has and sends all of the cap, but
viewers were refused for a minute more. With `control` no origin is emptied. Takes 3 minutes."""
from cap_lib import *

CAP, SIZE, HOMES = 24, 200_000, 6
demand = .8
ctl, led, org, sch = cluster(origins=2, cap=CAP)
playlist, want = package("film", 2400, SIZE); hc("publish", playlist, "--title", "film", must=True, quiet=True)
slow_copies(org, 40)  # The catalogue crosses it in 100 s.
homes = [viewer(f"v{i}").start() for i in range(HOMES)]; up(*homes)

rows, gap = [], SIZE * 8 * HOMES / (demand * CAP * 1e6)
def one(home, path): began = now(); status, body = fetch(home, path); rows.append((began, status == 200 and sha(body) == want[path], status, body[:40]))
def play(k):
    due = now() + gap * k / HOMES
    for path in list(want)[400 * k:400 * k + 400]:
        time.sleep(max(0, due - now())); due += gap; threading.Thread(target=one, args=(homes[k], path), daemon=True).start()
for k in range(HOMES): threading.Thread(target=play, args=(k,), daemon=True).start()
def measure(seconds):
    sent = lambda: [o.m("origin_egress_bytes_total") for o in org]
    began, before = now(), sent(); time.sleep(seconds); rates = [round((b - a) * 8e-6 / (now() - began), 1) for a, b in zip(before, sent())]
    shares = [mbps(o) for o in org]; time.sleep(8); mine = [r for r in rows if began <= r[0] < began + seconds]
    refused = sum(not r[1] for r in mine); say(f"{refused} of {len(mine)} refused; origins sent {rates} Mbps of shares of {shares}", {r[2:] for r in mine if not r[1]})
    return refused / len(mine), sum(rates)
time.sleep(5)
if measure(8)[0] > .02: raise RuntimeError("viewers were refused before the change")
if not CONTROL: org[1].kill().wipe().start()
time.sleep(25)  # Longer than a dead origin's share takes to move.
refused, sent = measure(20); say([health(o) for o in org])
check(refused < .05, f"viewers who need {demand:.0%} of the cap are served: {refused:.0%} were refused, while central sent {sent:.1f} of {CAP} Mbps")
done()
