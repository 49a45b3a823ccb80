"""A box's data folder is copied to a second box, and both lend. Receipts for uploads that viewers proved expire unpaid.
Control: the copy is not started. Takes 4 minutes."""

from history_lib import *

_, ledgers, _, _ = regions_cluster(regions=["r"], schedulers=2, origins=1, cap=400)
first = box("b", "--slots", 2, "--upload-mbps", 8).start()
homes = [viewer(f"v{i}").start() for i in range(4)]
up(first, *homes)
top, want = package("film", 60, 300_000)
hc("publish", top, "--title", "film", "--preheat", must=True, quiet=True)
first.kill()
shutil.copytree(first.data, W / "homes/twin")
twins = [] if "control" in sys.argv else [box("twin", "--slots", 2, "--upload-mbps", 8)]
up(*[one.start() for one in [first, *twins]])

load = Load(homes, want, gap=0.3)
time.sleep(90)
load.stop()
time.sleep(25)

seen = verdicts(ledgers)
assert seen["credited"], "nothing was credited"
check(seen["expired"] == 0, f"no honest receipt expires: {seen}")
done()
