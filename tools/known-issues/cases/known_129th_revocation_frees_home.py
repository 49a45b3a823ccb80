"""The directory names only the last 128 revoked homes. After 128 more, a home that had stopped plays again what it had read ahead.
With `control`, only 100 more are revoked."""

from keys_lib import *

ctl, led, org, sch = cluster()
b, home = box("b", "--upload-mbps", "100").start(), viewer("home").start()
up(b, home)
playlist, want = package("film", 64, 100_000)
paths = list(want)
hc("publish", playlist, "--title", "film", "--preheat", must=True)
first, token = leader(ctl), (C / "keys/admin.token").read_text().strip()
application = {"token": json.loads((C / "join.json").read_text())["enrolmentToken"], "region": ""}
others = [https(first.port, "/enrol", application)["id"] for _ in range(100 if "control" in sys.argv else 128)]


def revoke(id):  # what `hearthcast revoke` sends, without a JVM's start for each
    https(first.port + 1, f"/control/command?request={random.getrandbits(60) + 1}", {"type": "Revoke", "home": id, "on": True}, token)


for path in paths[:2]:
    say(path, home.get(path)[0])
    time.sleep(1)
revoke(home.id)
time.sleep(2)
say("once revoked:", home.get(paths[2])[:2])
for id in others:
    revoke(id)
time.sleep(2)
sent = b.m("box_uploaded_bytes_total")
seen = plays(home, {path: want[path] for path in paths[3:15]}, 12 if home.get(paths[3])[0] == 200 else 1)
check("right" not in seen, f"it still plays nothing: {seen}; the box sent {b.m('box_uploaded_bytes_total') - sent:.0f} bytes")
done()
