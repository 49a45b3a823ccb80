"""A box uploads its --monthly-gb early in a month, while the schedulers' calendar is a week behind. That is then set right,
and the box uploads as much again. Control: no calendar is behind. Takes 3 minutes."""

import datetime

from rig import *

LIMIT = 3_000_000
WEEK_S = 7 * 86400
today = datetime.datetime.now(datetime.timezone.utc)
# The month turns 30 s from now.
shift_s = int((today.replace(day=1, hour=0, minute=0, second=0) - today).total_seconds()) - 30


def calendar(behind_s=0):
    return {**shifted(shift_s - behind_s), "TZ": "UTC"}


def sent():
    return int(lender.m("box_uploaded_bytes_total"))


_, _, _, schedulers = groups = cluster(start=False)
for scheduler in schedulers:
    scheduler.env = calendar(0 if "control" in sys.argv else WEEK_S)
up(*[node.start() for group in groups for node in group])
lender = box("b", "--upload-mbps", 100, "--monthly-gb", LIMIT / 1e9)
lender.env = calendar()
home = viewer("v")
up(lender.start(), home.start())
if now() > 28:
    raise RuntimeError("the box started after the month's turn")
playlist, want = package("film", 96, 100_000)
hc("publish", playlist, "--title", "film", "--preheat", must=True, quiet=True)
wait("the new month", lambda: now() > 35)

before = sent()
load = Load([home], want, threads=2, gap=0.1)
wait("the limit", lambda: sent() > 0.8 * LIMIT, 90)
time.sleep(6)
for scheduler in schedulers:
    scheduler.kill()
    scheduler.env = calendar()
    up(scheduler.start())
end = now() + 40
while now() < end and sent() < 1.6 * LIMIT:
    time.sleep(1)
load.stop()

check(sent() - before <= LIMIT, f"the box keeps to {LIMIT} bytes in a month: it uploaded {sent() - before}")
done()
