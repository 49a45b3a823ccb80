"""A viewer plays a film from a box, and the operator revokes that box. From 5 s later it must send nothing more.
That goes by the box's own count: a gateway reads 32 s ahead, and counts bytes as a peer's only when it plays them.
Control: the viewer starts only after the command. Takes 3 minutes."""
from rig import *

CONTROL = "control" in sys.argv[1:]
cluster()
lender, home = box("b", "--upload-mbps", "50").start(), viewer("v").start()
up(lender, home)
playlist, want = package("film", 64, 100_000)
hc("publish", playlist, "--title", "film", "--preheat", must=True, quiet=True)
sent = lambda: int(lender.m("box_uploaded_bytes_total"))
played = lambda: int(home.metrics().get('viewer_bytes_total{source="peer"}', 0))


def play():
    for path in want:
        home.get(path)
        time.sleep(4)


player = threading.Thread(target=play, daemon=True)
if not CONTROL:
    player.start()
    wait("bytes from the box", played, 60)
hc("revoke", "--box", lender.id, must=True)
if CONTROL:
    player.start()
time.sleep(5)
early = sent()
time.sleep(75)
if not lender.metrics():
    raise RuntimeError("the box gives no metrics")
check(sent() == early, f"the revoked box sends nothing more: {sent() - early} bytes, after {early} before")
check(played() <= early, f"and the viewer has played only what it had by then: {played()} bytes")
done()
