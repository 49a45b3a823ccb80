"""A site with an origin, a scheduler and the ledger is cut off, and the origin's host is off. The operator moves it with a true `apply --stopped`.
The old host comes back on, and its origin starts with the share that it lost. In the control the ledger is on control's side of the cut."""
from homes_lib import *
import re

CAP = 20
ctl, led, org, sch = regions_cluster(schedulers=1, origins=2, cap=CAP)
hc("publish", ladder("film", 0, 60, scale=5), "--title", "film", must=True, quiet=True)
east, west = (homes(r, 14, "film", "film", region=r, period=1000) for r in sch)
wait("all play", lambda: all(len({r["home"] for r in app.rows()}) == 14 for app in (east, west))); time.sleep(5)


def measure(origins, seconds=20):
    """Mbps by the origins' own counters, and by the bytes that viewers verified in requests which lay wholly in that time."""
    sent = lambda: [o.m("origin_egress_bytes_total") for o in origins]
    a, before = now(), sent(); time.sleep(seconds); after, b = sent(), now()
    got = sum(r.get("central", 0) for app in (east, west) for r in app.rows(a, b) if r["t"] + r["took"] < b)
    return [round((y - x) * 8e-6 / (b - a), 1) for x, y in zip(before, after)], round(got * 8e-6 / (b - a), 1)


say("before: origins send %s Mbps, viewers verify %s" % measure(org, 8))
site, rest = [org[1], *sch["west"], west], ctl + [org[0], *sch["east"], east]
(rest if CONTROL else site).extend(led)
new = Node("origin-1-moved", ["origin", "--cluster", C, "--index", 1, "--data", W / "moved"], 7250, W / "moved")
# Nothing passes between the site and the rest, nor from the operator to the site.
cut = lambda: drop(f"{sent_by(site)} {sent_to(rest + [new])}", f"{sent_by(rest + [new])} {sent_to(site)}", f"meta mark != {braces(n.gid for n in site)} tcp dport {{ 7211, 7401{'' if CONTROL else ', 7101, 7111, 7121'} }}")
heal = cut(); org[1].kill()
file = C / "cluster.toml"; was = text = file.read_text()
for k in range(3): text = re.sub(rf"port = {7210 + k}\b", f"port = {7250 + k}", text)
file.write_text(text); new.start(); hc("apply", "--stopped", must=True); up(new); wait("it lends", lambda: new.m("origin_lending") == 1)
# The old host boots, with the cluster.toml that it had.
old = shutil.copytree(C, W / "old-host", ignore=shutil.ignore_patterns("data")); (old / "cluster.toml").write_text(was)
org[1].args = [old if a == C else a for a in org[1].args]; org[1].start(); time.sleep(20); say("the old origin:", get(org[1].port + 2, "/health")[:2])
sent, verified = measure([org[0], new, org[1]])
check(sum(sent) <= CAP and verified <= CAP, f"under a cap of {CAP} Mbps for 20 s: origins send {sent} = {sum(sent):.1f}, and viewers verify {verified} Mbps from central")
done()
