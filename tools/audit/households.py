"""Boxes with household limits are killed under load, and then the certificate and both signing keys are replaced."""
import contextlib
import time

import payouts
from cluster import Cluster
from gateway_rules import UPLOADED, delivered, finished, samples, served, show
from viewers import Viewers, write_package

MONTHLY_BYTES = {"metered": 20_000_000, "small": 10_000_000}
SMALL_CACHE_BYTES = 8_000_000


class Story:
    def __init__(self, cluster):
        self.cluster, hour = cluster, time.localtime().tm_hour
        self.boxes = [
            cluster.box("metered", "--monthly-gb", MONTHLY_BYTES["metered"] / 1e9),
            cluster.box("small", "--monthly-gb", MONTHLY_BYTES["small"] / 1e9, "--cache-gb", SMALL_CACHE_BYTES / 1e9),
            cluster.box("asleep", "--hours", f"{(hour + 6) % 24:02}:00-{(hour + 7) % 24:02}:00"),
        ]
        self.viewers = Viewers(cluster.record, [cluster.box(f"home-{n}", "--slots", 0) for n in range(2)])

    def weigh_cache(self):
        with contextlib.suppress(FileNotFoundError):
            files = (self.boxes[1].data / "cache" / "segments").rglob("*")
            self.cluster.record.add("cache", bytes=sum(file.stat().st_size for file in files if file.is_file()))

    def set_up(self):
        cluster = self.cluster
        for node in cluster.nodes:
            node.start()
        cluster.wait_ready(*cluster.nodes)
        for box in self.boxes:
            cluster.repeat(0.25, lambda box=box: cluster.sample(box, [UPLOADED]))
        cluster.repeat(1, self.weigh_cache)
        cluster.command("publish", write_package(cluster.out / "film", 1), "--title", "film")
        cluster.wait("a filled cache", lambda: self.boxes[0].metrics().get("box_cache_bytes", 0) > 10_000_000, 150)

    def crashes(self):
        """A box that forgot its count would start the month again each time."""
        with self.cluster.phase("crashes"):
            self.viewers.start(5)
            for _ in range(4):
                time.sleep(18)
                for box in self.boxes:
                    box.restart()
                self.cluster.wait_ready(*self.boxes)
            self.viewers.stop()

    def new_keys(self):
        with self.cluster.phase("new keys"):
            self.viewers.start(5)
            for key in ("--certificate", "--directory-key", "--manifest-key"):
                self.cluster.wait(key, lambda: self.cluster.attempt(key, "rotate-keys", key))
                time.sleep(5)
            self.viewers.stop()


def run(out):
    cluster = Cluster(out)
    s = Story(cluster)
    cluster.perform(s.set_up, s.crashes, s.new_keys)


def viewing_goes_on(r):
    """The origin has room for everyone."""
    yield from (show(q) for q in r["request"] if q["status"] not in (200, 206))


def sent(r, node):
    return sum({sample["run"]: sample[UPLOADED] for sample in samples(r, node)}.values())


def monthly_limit(r):
    yield from (f"{node} sent {sent(r, node):.0f} bytes" for node, most in MONTHLY_BYTES.items() if sent(r, node) > most)
    if (got := delivered(r["request"])[0]) > sum(MONTHLY_BYTES.values()):
        yield f"clients got {got} bytes from peers"
    if sent(r, "metered") < MONTHLY_BYTES["metered"] / 2:
        raise LookupError("the limit was never near")


def hours(r):
    if sent(r, "asleep"):
        yield f"a box sent {sent(r, 'asleep'):.0f} bytes outside its hours"


def cache_limit(r):
    if (most := max(row["bytes"] for row in r["cache"] if row["bytes"])) > SMALL_CACHE_BYTES:
        yield f"the cache held {most} bytes"


def summary(r):
    return {"requests": len(r["request"]), "from_peers": delivered(r["request"])[0]} | {node: sent(r, node) for node in MONTHLY_BYTES}


def all_from_peers(r):
    for q in served(r["request"]):
        q["headers"]["hearthcast-source"] = "peer"


RULES = {rule: payouts.RULES[rule] for rule in (finished, payouts.right_bytes, payouts.ends_in_time)} | {
    viewing_goes_on: payouts.RULES[payouts.viewing_goes_on],
    monthly_limit: [all_from_peers, lambda r: samples(r, "small")[-1].update({UPLOADED: MONTHLY_BYTES["small"] + 1})],
    hours: [lambda r: samples(r, "asleep")[-1].update({UPLOADED: 1})],
    cache_limit: [lambda r: r["cache"][0].update(bytes=SMALL_CACHE_BYTES + 1)],
}
