"""What the cases about credit and payouts share."""

from rig import *

CONTROL = "control" in sys.argv[1:]
PAYOUTS = C / "payouts"


class Town:
    """A cluster, some lending boxes that hold a film, and one viewer."""

    def __init__(s, groups=1, boxes=1):
        s.controls, s.ledgers, s.origins, s.schedulers = cluster(groups=groups)
        s.boxes, s.want = [], None
        if boxes:
            s.open(boxes)

    def open(s, boxes):
        s.boxes = [box(f"b{i}", "--upload-mbps", "100").start() for i in range(boxes)]
        up(*s.boxes)  # before the viewer, so that the boxes fall in different groups
        s.viewer = viewer("v").start()
        up(s.viewer)
        playlist, s.want = package("film", 96, 100_000)
        hc("publish", playlist, "--title", "film", "--preheat", must=True, quiet=True)

    def play(s, receipts=8, settle_s=6):
        """Plays until every box holds some more receipts, or has had them answered."""
        made = lambda b: b.m("home_uploads_total")
        before = [made(b) for b in s.boxes]
        load = Load([s.viewer], s.want, threads=2, gap=0.05)
        try:
            wait("uploads from every box", lambda: all(made(b) >= n + receipts for b, n in zip(s.boxes, before)), 90)
        finally:
            load.stop()
        time.sleep(settle_s)  # reading ahead ends, and the last proofs arrive

    def earn(s):
        """Plays, waits until every receipt is acknowledged, and returns the new credit by box."""
        before = export()
        s.play()
        drained(s.boxes)
        earned = less(export(), before)
        say("acknowledged:", show(earned))
        return earned


def less(a, b):
    return add(a, {box: (-n, -size) for box, (n, size) in b.items()})


def show(credit):
    return "%d receipts, %d bytes" % total(credit)


def group_of(box_id):
    return box_id >> 48 & 0xFF


def lose(ledgers):
    for n in ledgers:
        n.kill().wipe()


def restore(file, ledgers, by_index=False):
    for options in [("--index", n.args[4]) for n in ledgers] if by_index else [()]:
        hc("ledger", "restore", file, *options, must=True, quiet=True)
    up(*[n.start() for n in ledgers])
    say("restored", Path(file).name, "on", ", ".join(n.name for n in ledgers))


def in_folder(folder, *args):
    """Like hc, with another copy of the cluster folder."""
    r = subprocess.run([HC, *map(str, args), "--cluster", str(folder)], capture_output=True, text=True, timeout=200)
    say(
        f"{folder.name}$",
        *[str(x).replace(str(W) + "/", "") for x in args],
        "-> rc",
        r.returncode,
        repr((r.stdout + r.stderr).replace(str(W) + "/", "")[-330:]),
    )
    return r


def copy_folder(name):
    """What an operator needs to run commands from another host."""
    return shutil.copytree(C, W / name, ignore=shutil.ignore_patterns("data"))


def rows(csv):
    return {int(b): (int(n), int(s)) for b, n, s in (line.split(",") for line in csv.splitlines()[1:])}


def list_second_group():
    with open(C / "cluster.toml", "a") as f:
        for i in (3, 4, 5):
            p = 7100 + 10 * i
            f.write(f"\n[[ledger]]\nport = {p}\nadmin_port = {p + 1}\nmetrics_port = {p + 2}\nraft_port = {p + 3}\n")
    return [server("ledger", i) for i in (3, 4, 5)]


def held(b):
    return int(b.m("box_receipts_held"))


def block(what):
    """Drops the datagrams to ("receipts") or from ("answers") the ledger. Commands still reach it."""
    side = {"receipts": "dport", "answers": "sport"}[what]
    nft(f"table ip money {{ chain i {{ type filter hook input priority 0; udp {side} 7100-7159 drop; }}; }}")


def unblock():
    nft("delete table ip money")


def ledger_alone():
    """Only control and the ledger, for `bench ledger --cluster`."""
    controls, ledgers, _, _ = cluster(start=False)
    up(*[n.start() for n in controls + ledgers])
    say("control and the ledger are up")
    return ledgers


def bench(receipts, boxes, rate=60_000):
    """Has synthetic boxes earn about so many receipts, and returns the new credit by box."""
    before = export()
    hc("bench", "ledger", "--boxes", boxes, "--rate", rate, "--seconds", -(-receipts // rate), "--threads", 2, quiet=True)
    earned = less(export(), before)
    say("acknowledged:", show(earned))
    return earned
