"""Real boxes behind the kernel's routers, while links are cut, periods are paid, and the ledger and control are restored.

As a program it performs the story into the folder given, and has to be alone in new network and mount namespaces.
"""
import contextlib
import shutil
import sys
import threading
from collections import Counter
from pathlib import Path
from time import sleep

import namespace
from cluster import Cluster
from drill_rules import first, group
from gateway_rules import BYTES, COPIES, CREDIT_SLACK, UPLOADED, VIEWERS, delivered, during, finished, other_bytes, served, show, source, undocumented
from viewers import Viewers, paths, write_package

sys.path.append(str(Path(__file__).resolve().parents[1] / "homes"))
import network

BOX_ROUTERS = ("cone", "restricted", "port-restricted", "bare", "symmetric")
HOME_ROUTERS = ("port-restricted", "symmetric", "cone")
LOWERED_CAP_MBPS = 123
PAID_FOR = {
    ("first", "second"): ("links fail", "unsettled"),
    ("after-replay",): (),
    ("third",): ("control restored",),
    ("rotation",): ("before rotation",),
    ("fourth",): ("unreconciled",),
}


class Story:
    def __init__(self, cluster):
        self.cluster, self.record, self.phase = cluster, cluster.record, cluster.phase
        self.routers, self.closed = {}, []
        self.boxes = [self.behind(kind, f"box-{kind}", "--upload-mbps", 40, "--cache-gb", 1) for kind in BOX_ROUTERS]
        self.homes = [self.behind(kind, f"home-{kind}", "--slots", 0) for kind in HOME_ROUTERS]
        self.viewers = Viewers(self.record, self.homes)

    def behind(self, kind, name, *options):
        self.routers[name] = network.Router(kind)
        return self.cluster.box(name, *options, host=self.routers[name].host())

    @contextlib.contextmanager
    def cut(self, node):
        """A home loses its line. A server loses every home, and keeps the other servers."""
        if node.host:
            link = f'"to{self.routers[node.name].number}"'
            coming, going, through = f"iifname {link} drop", f"oifname {link} drop", f"iifname {link} drop; oifname {link} drop"
        else:
            coming, going, through = f'iifname != "lo" th dport {node.port} drop', f'oifname != "lo" th sport {node.port} drop', "accept"
        table, hooks = node.name.replace("-", "_"), {"input": coming, "output": going, "forward": through}
        chains = "".join(f"chain on_{hook} {{ type filter hook {hook} priority 0; {rule}; }}; " for hook, rule in hooks.items())
        namespace.nft(f"table inet {table} {{ {chains} }}")
        node.note("cut")
        yield
        namespace.nft(f"delete table inet {table}")
        node.note("healed")

    @contextlib.contextmanager
    def playing(self, name, per_home_per_s):
        """Every home plays the title through meanwhile."""
        with self.phase(name):
            player = threading.Thread(target=self.viewers.play, args=(paths("high"), per_home_per_s), daemon=True)
            player.start()
            yield
            player.join()

    @contextlib.contextmanager
    def unsettled(self, name):
        """Meanwhile boxes hold the receipts of a whole play, and cannot reach the ledger."""
        with contextlib.ExitStack() as cuts:
            for node in self.cluster.ledger:
                cuts.enter_context(self.cut(node))
            with self.playing(name, 10):
                pass
            sleep(4)
            self.record.add("held", label=name, receipts=sum(box.metrics()["box_receipts_held"] for box in self.boxes))
            yield

    def settle(self, label):
        self.cluster.settle(label, self.boxes)

    def close(self, name):
        self.cluster.wait(f"closing {name}", lambda: self.cluster.attempt(f"close {name}", "ledger", "close", name))
        self.closed.append(name)
        for period in self.closed:
            self.cluster.export(period=period)

    def restore_ledger(self):
        cluster = self.cluster
        for node in cluster.ledger:
            node.kill("empty")
        cluster.command("ledger", "restore", cluster.out / "ledger.zip")
        for node in cluster.ledger:
            node.start()
        cluster.wait_ready(*cluster.ledger)

    def set_up(self):
        """Two boxes start after the others are filled, so that they have boxes to copy from."""
        cluster, late = self.cluster, self.boxes[2:4]
        early = [node for node in cluster.nodes if node not in late]
        for node in early:
            node.start()
        cluster.wait_ready(*early)
        cluster.command("publish", write_package(cluster.out / "film", 1), "--title", "film", "--preheat")
        for box in late:
            box.start()
        cluster.wait_ready(*late)
        for box in self.boxes:
            cluster.repeat(0.25, lambda box=box: cluster.sample(box, [UPLOADED]))
        cluster.command("control", "backup", cluster.out / "control.json.gz")
        self.settle("start")

    def links_fail(self):
        cluster, boxes = self.cluster, self.boxes
        with self.playing("links fail", 1.5):
            sleep(5)
            with self.cut(cluster.schedulers[0]), self.cut(cluster.leader(cluster.ledger)), self.cut(cluster.origins[0]):
                sleep(8)
            with self.cut(boxes[0]), self.cut(cluster.schedulers[1]):
                self.routers[boxes[1].name].rebind()
                self.routers[self.homes[0].name].rebind()
                sleep(8)
            leader = cluster.leader(cluster.ledger)
            killer = threading.Timer(0.9, leader.restart)
            killer.start()
            self.close("first")
            killer.join()
            cluster.wait_ready(leader)
        self.settle("links healed")
        cluster.command("ledger", "backup", cluster.out / "ledger.zip")

    def pay_and_restore(self):
        """After the backup, receipts are credited and paid. Then the ledger returns to it, and boxes to disks that still hold them."""
        cluster = self.cluster
        with self.unsettled("unsettled"):
            for box in self.boxes:
                box.save_disk()
        self.settle("paid")
        self.close("second")
        self.restore_ledger()
        for box in self.boxes:
            box.restart("old")
        cluster.wait_ready(*self.boxes)
        self.settle("replayed")
        self.close("after-replay")

    def restore_control(self):
        cluster = self.cluster
        cluster.command("set", "--cap-mbps", LOWERED_CAP_MBPS)
        sleep(10)
        with self.playing("control restored", 3):
            for node in cluster.control:
                node.kill("empty")
            cluster.origins[0].restart("empty")
            cluster.command("control", "restore", cluster.out / "control.json.gz")
            for node in cluster.control:
                node.start()
            cluster.wait("status", lambda: cluster.attempt("status", "status"))
        self.record.add("cap", bytes_per_s=sum(node.metrics()["origin_cap_bytes_per_second"] for node in cluster.origins))
        self.settle("after control")
        self.close("third")

    def retire_keys(self):
        """Receipts wait while the key that minted them is replaced and retired."""
        cluster = self.cluster

        def rekeyed():
            return sum(node.metrics()["control_rekeyed_total"] for node in cluster.control)

        with self.unsettled("before rotation"):
            before = rekeyed()
            cluster.command("rotate-keys", "--over-s", 1)
            cluster.wait("new keys in all homes", lambda: rekeyed() >= before + len(self.boxes + self.homes))
            cluster.command("rotate-keys", "--retire")
        self.settle("rotated")
        self.close("rotation")
        sleep(30)  # Boxes lend nothing for half a minute.

    def restore_without_payouts(self):
        cluster = self.cluster
        shutil.move(cluster.folder / "payouts", cluster.out / "lost-payouts")
        self.restore_ledger()
        with self.playing("unreconciled", 10):
            pass
        self.settle("unreconciled")
        if not cluster.attempt("close unreconciled", "ledger", "close", "fourth"):
            cluster.command("ledger", "reconcile", "--accept-replays", "--accept-loss", *(word for name in self.closed[1:] for word in ("--paid", name)))
        self.closed = []
        self.close("fourth")


def perform(out):
    network.start_hop(ipv6=False)
    cluster = Cluster(out, origins=2, host=network.SERVER_IPV4)
    s = Story(cluster)
    cluster.perform(s.set_up, s.links_fail, s.pay_and_restore, s.restore_control, s.retire_keys, s.restore_without_payouts)


def right_bytes(r):
    for q in served(r["request"]):
        yield from other_bytes(q, [1])


def ends_in_time(r):
    yield from undocumented(r, r["request"])


def viewing_goes_on(r):
    """One scheduler and one origin can always be reached."""
    yield from (show(q) for q in r["request"] if q["status"] != 200)


def peers_cross_routers(r):
    for home, requests in group(r["request"], "node").items():
        if 2 * sum(source(q) == "peer" for q in requests) < sum(source(q) != "cache" for q in requests):
            yield f"{home} got {dict(Counter(map(source, requests)))}"


def total(export, column):
    return sum(row[column] for row in export["rows"])


def split_adds_up(r):
    for export in r["export"] + r["period"]:
        for box, receipts, whole, viewers, copies in export["rows"]:
            if viewers + copies != whole or min(receipts, viewers, copies) < 0:
                yield f"at {export['at']:.0f} s box {box} has {viewers} + {copies} of {whole} bytes"


def copies_are_credited(r):
    if not total(first(r["export"], label="paid"), COPIES):
        yield "no bytes were credited as copies"


def payouts(r):
    """Each period, the viewers' bytes that it paid, and the least and most that clients got from peers in its time."""
    for periods, phases in PAID_FOR.items():
        least, most = delivered([q for name in phases for q in during(r, name)])
        yield "+".join(periods), sum(total(first(r["period"], name=name), VIEWERS) for name in periods), least, most


def paid_once(r):
    yield from (f"{held['label']}: no box held a receipt" for held in r["held"] if not held["receipts"])
    for name, paid, least, most in payouts(r):
        if not least * (1 - CREDIT_SLACK) <= paid <= most * (1 + CREDIT_SLACK):
            yield f"{name} paid {paid} bytes for viewers, who got {least} to {most}"
    paid, sent, ids = Counter(), Counter(), {box["node"]: box["id"] for box in r["box"]}
    for exports in group(r["period"], "name").values():
        paid.update({row[0]: row[BYTES] for row in exports[0]["rows"]})
    for node, seen in group(r["sample"], "node").items():
        sent[ids[node]] = sum(run[-1][UPLOADED] for run in group(seen, "run").values())
    yield from (f"box {box} was paid {paid[box]} bytes and sent {sent[box]:.0f}" for box in paid if paid[box] > sent[box])
    if first(r["attempt"], label="close unreconciled")["succeeded"]:
        yield "a restored ledger closed a period without knowing what had been paid"


def periods_stay(r):
    for name, exports in group(r["period"], "name").items():
        if any(sorted(export["rows"]) != sorted(exports[0]["rows"]) for export in exports):
            yield f"the period {name} changed"
    for box, *columns in first(r["export"], label="paid")["rows"]:
        rows = [row for name in ("first", "second") for row in first(r["period"], name=name)["rows"] if row[0] == box]
        if sum(row[VIEWERS] for row in rows) != columns[VIEWERS - 1] or sum(row[BYTES] for row in rows) < columns[BYTES - 1]:
            yield f"box {box} earned {columns}, and its periods have {rows}"


def settings_outlive_restore(r):
    if abs(r["cap"][0]["bytes_per_s"] - LOWERED_CAP_MBPS * 125_000 * 0.98) > 100:  # the directory has 2%
        yield f"the origins' cap is {r['cap'][0]['bytes_per_s'] / 125_000} Mbps, and was set to {LOWERED_CAP_MBPS}"


def summary(r):
    answers = Counter(f"{q['status']} {source(q) or ''}".strip() for q in r["request"])
    copies = {name: total(exports[0], COPIES) for name, exports in group(r["period"], "name").items()}
    slowest = round(max(q["at"] - q["began"] for q in r["request"]), 2)
    return dict(answers) | {"slowest_s": slowest, "paid_least_most": list(payouts(r)), "copy_bytes": copies}


def clear_copies(r):
    for row in first(r["export"], label="paid")["rows"]:
        row[COPIES] = 0


def use_central(r):
    for q in r["request"]:
        q["headers"]["hearthcast-source"] = "central"


RULES = {
    finished: [lambda r: r["finished"].clear()],
    right_bytes: [lambda r: served(r["request"])[0].update(sha256="")],
    ends_in_time: [lambda r: r["request"][0].update(status=0)],
    viewing_goes_on: [lambda r: served(r["request"])[0].update(status=503)],
    peers_cross_routers: [use_central],
    split_adds_up: [lambda r: r["period"][0]["rows"].append(["1", 1, 5, 2, 2])],
    copies_are_credited: [clear_copies],
    paid_once: [
        lambda r: first(r["period"], name="after-replay")["rows"].append(["1", 1, 1, 1, 0]),
        lambda r: first(r["period"], name="fourth")["rows"].extend(first(r["period"], name="second")["rows"]),
        lambda r: first(r["period"], name="third")["rows"].clear(),
        lambda r: first(r["attempt"], label="close unreconciled").update(succeeded=True),
    ],
    periods_stay: [lambda r: first(r["period"], name="second")["rows"].pop()],
    settings_outlive_restore: [lambda r: r["cap"][0].update(bytes_per_s=400 * 125_000)],
}

if __name__ == "__main__":
    namespace.enter()
    perform(Path(sys.argv[1]))
