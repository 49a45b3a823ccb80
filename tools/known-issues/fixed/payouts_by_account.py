"""Payouts name the right accounts, once, through wiped boxes, a device that changes hands, and restores of control and the ledger. Takes 8 minutes."""
from rig import *
import csv, io

ctl, led, org, sch = cluster()
hc("control", "backup", W / "control.backup", must=True)
def tokens(rows):
    (W / "devices.csv").write_text("device,account\n" + rows)
    out = {r["device"]: r for r in csv.DictReader(io.StringIO(hc("tokens", W / "devices.csv", must=True, quiet=True).stdout))}
    for name, r in out.items(): (W / f"{name}.token").write_text(r["token"])
    return {int(r["box"]): r["account"] for r in out.values()}
owner = tokens("a,ash\nb,birch\nc,birch\n")
boxes = [box(n, "--token", W / f"{n}.token", "--upload-mbps", "200", "--slots", "4").start() for n in "abc"]
home = viewer("home").start(); up(*boxes, home)
check({b.id for b in boxes} == set(owner), "each box has its token's id")
played, paid = [0], collections.Counter()
def earn(name):
    top, want = package(name, n=48, size=100_000); hc("publish", top, "--title", name, "--preheat", "--preheat-timeout-s", 120, must=True, quiet=True)
    for path in want: home.get(path); time.sleep(.15)
    time.sleep(25); drained(boxes, 150)
def close(period):
    hc("ledger", "close", period, "--ceiling-mbps", 200, must=True)
    rows = list(csv.DictReader(io.StringIO(hc("ledger", "export", "--period", period, "--accounts", must=True, quiet=True).stdout)))
    say(period, rows)
    check(rows and all(r["account"] == owner.get(int(r["box"])) for r in rows), f"{period}: each row has its box's account")
    for r in rows: paid[int(r["box"])] += int(r["bytes"])
    now_ = {b: v[1] for b, v in export().items() if v[1]}
    check({b: v for b, v in paid.items() if v} == now_, f"{period}: the periods add up to the credit: {dict(paid)} {now_}")
    check(verdicts(led)["rejected"] == verdicts(led)["expired"] == 0, f"no receipt was turned down: {verdicts(led)}")
    return {int(r["box"]) for r in rows}
earn("one"); hc("ledger", "backup", W / "ledger.backup", must=True); close("p1")

for b in boxes[:2]: b.kill().wipe()
for n in ctl: n.kill()
hc("control", "restore", W / "control.backup", must=True)
up(*[n.start() for n in ctl]); up(*[b.start() for b in boxes[:2]])
check({b.id for b in boxes} == set(owner), "wiped boxes get their ids back from a control that was restored to before the tokens")
earn("two"); earned = close("p2"); check(earned & {b.id for b in boxes[:2]}, "they earn again")

for n in led: n.kill().wipe()
hc("ledger", "restore", W / "ledger.backup", must=True); up(*[n.start() for n in led])
hc("ledger", "reconcile", "--paid", "p1", "--paid", "p2")
owner.update(tokens("a,cedar\nb,birch\nc,birch\n"))
boxes[0].kill(); (boxes[0].data / "identity.json").unlink(); boxes[1].kill().wipe(); up(boxes[0].start(), boxes[1].start())
check(owner[boxes[0].id] == "cedar" and len(owner) == 4, "the device that changed hands has a new id")
earn("three"); close("p3")
split = list(csv.DictReader(io.StringIO(hc("ledger", "export", "--split", must=True, quiet=True).stdout)))
credited = sum(int(r["viewer_bytes"]) for r in split); got = home.metrics().get('viewer_bytes_total{source="peer"}', 0)
check(abs(credited - got) <= .1 * got, f"credit for viewers is what the home got from peers: {credited} {got}")
done()
