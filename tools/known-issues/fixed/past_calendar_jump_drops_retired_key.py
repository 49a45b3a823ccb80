"""A box is off, with unsent receipts, while its key is retired. Control is then led for a moment by a host whose calendar is 45 days
ahead, and that is put right. The next routine retirement drops the key, which is minutes old: the box never gets back in, and is
never paid. With `control` that host's calendar is right all along. Takes 3 minutes."""
from money_lib import *

AHEAD_S = 0 if CONTROL else 45 * 86_400


def lead(replica, group):
    """Pauses each other leader until this one is elected."""
    while (other := leader(group)) is not replica:
        other.pause()
        time.sleep(2)
        other.resume()
        time.sleep(1)
        up(*group)


def rotate_and_retire():
    hc("rotate-keys", "--over-s", 0, must=True)
    hc("rotate-keys", "--retire", must=True)


town = Town()
lender = town.boxes[0]
drained(town.boxes)
block("receipts")
town.play()
owed, before = held(lender), export()
assert owed > 0, "the box has no receipts to send"
lender.p.terminate()
lender.p.wait()
unblock()
rotate_and_retire()
retired_at = now()

replica = town.controls[0]
replica.kill().env = shifted(AHEAD_S)
up(replica.start())
lead(replica, town.controls)
hc("set", "--cap-mbps", 390, must=True)  # Any change will do.
replica.kill().env = {}
up(replica.start())
say("every calendar is right again")

rotate_and_retire()
say(f"the box returns with {owed} receipts, {now() - retired_at:.0f} s after its key was retired")
lender.start()
end = now() + 60
log = W / "logs" / f"{lender.name}.log"
is_let_in = lambda: "moving to key epoch" in log.read_text()
while now() < end and not (is_let_in() and lender.metrics().get("box_receipts_held") == 0):
    time.sleep(1)
earned = less(export(), before)
check(is_let_in(), f"it gets a new key: {log.read_text().splitlines()[-1][-130:]}")
check(total(earned)[0] > 0 and held(lender) == 0, f"its receipts are credited: {show(earned)}, and it still holds {held(lender)}")
done()
