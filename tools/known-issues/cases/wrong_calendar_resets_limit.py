"""A box has used up --monthly-gb. Its calendar jumps back to the last minute of an earlier month, and runs on from there.
The count must carry on until the next real month. It starts from 0 a minute later. Control: it jumps to mid-month."""

from players_lib import *
import datetime

LIMIT = 20_000_000
cluster()
lender = box("lender", "--upload-mbps", "100", "--monthly-gb", LIMIT / 1e9)
lender.env = {"TZ": "UTC"}
home = viewer("home").start()
up(lender.start(), home)
playlist, want = package("film", 60, 200_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
wait("the box has the title", lambda: lender.m("box_cache_bytes") > 11e6)


def upload(least, most):
    load = Load([home], want, gap=0.02)
    end = now() + most
    time.sleep(least)
    while now() < end and lender.m("box_slots") > 0:
        time.sleep(0.5)
    time.sleep(3)
    load.stop()
    return int(lender.m("box_uploaded_bytes_total"))


first = upload(12, 70)
if lender.m("box_slots") > 0:
    raise RuntimeError("the box has not reached its limit")
lender.p.terminate()
lender.p.wait()
today = datetime.datetime.now(datetime.timezone.utc)
last_month = (today.replace(day=1) - datetime.timedelta(days=1)).replace(day=15 if CONTROL else 1, hour=0, minute=0, second=0)
lender.env.update(shifted(int((last_month - today).total_seconds()) - 30))
lender.start()
wait("metrics", lambda: "box_month_bytes" in lender.metrics())
say(f"after the jump the count is {lender.m('box_month_bytes'):.0f}")
second = upload(45, 90)
check(first + second <= LIMIT, f"the real month's uploads stay within {LIMIT}: {first} + {second}")
finish()
