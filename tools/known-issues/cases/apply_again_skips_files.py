"""`apply` stores the change and then cannot write the cluster folder. Run again, it says "Nothing has changed." and exits 0, but writes neither join.json nor the new ledger group's data."""

from replicas_lib import *

ctl, led, org, sch = cluster()
edit(ledger_group(0), ledger_group(0) + ledger_group(1))
FILE.write_text(FILE.read_text() + '[[region]]\nname = "south"\n' + entry("region.scheduler", 7400))
d = C / "data" / "south"
south = Node("south", ["scheduler", "--cluster", C, "--index", 0, "--data", d, "--region", "south"], 7400, d).start()

if not CONTROL:  # this command alone sees the folder read-only, as a user without the right to write it would
    read_only = 'mount --bind -o ro "$1" "$1" && exec "$0" apply --cluster "$1"'
    r = subprocess.run(["unshare", "-m", "sh", "-c", read_only, HC, C], capture_output=True, text=True, timeout=100)
    say("the first apply exits", r.returncode, repr(r.stderr.replace(str(W) + "/", "")[-200:]))
hc("apply", must=True)

regions = json.loads((C / "join.json").read_text())["regionNames"]
check(regions == ["r", "south"], f"join.json lists the new region: {regions}")
new = [server("ledger", i).start() for i in (3, 4, 5)]
check(within(30, lambda: all(n.healthy() for n in new)), f"the new ledger group serves: {health(new[0])}")
done()
