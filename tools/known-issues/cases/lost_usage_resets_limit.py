"""A box has used up --monthly-gb, and its `usage` file is lost. The manual says that it then uploads nothing until next
month. It counts from 0, and uploads the allowance again. Control: the file is kept."""

from players_lib import *

LIMIT = 20_000_000
cluster()
lender = box("lender", "--upload-mbps", "100", "--monthly-gb", LIMIT / 1e9).start()
home = viewer("home").start()
up(lender, home)
playlist, want = package("film", 60, 200_000)
hc("publish", playlist, "--title", "film", must=True, quiet=True)
wait("the box has the title", lambda: lender.m("box_cache_bytes") > 11e6)


def upload(seconds):
    load = Load([home], want, gap=0.02)
    end = now() + seconds
    time.sleep(12)
    while now() < end and lender.m("box_slots") > 0:
        time.sleep(0.5)
    time.sleep(3)
    load.stop()
    return int(lender.m("box_uploaded_bytes_total"))


first = upload(70)
if lender.m("box_slots") > 0:
    raise RuntimeError("the box has not reached its limit")
lender.p.terminate()
lender.p.wait()
if not CONTROL:
    (lender.data / "usage").unlink()
lender.start()
wait("metrics", lambda: "box_month_bytes" in lender.metrics())
say(f"uploaded {first}; after the restart the month's count is {lender.m('box_month_bytes'):.0f}")
second = upload(60)
check(first + second <= LIMIT, f"the month's uploads stay within {LIMIT}: {first} + {second}")
finish()
