"""Upgrades a running cluster of the last release as the changelog says, then asks it for segments that no origin has."""
import hashlib
import math
import shutil
import threading
from collections import Counter
from time import sleep

from channel import SEGMENT_S, Channel, Follower, live_content
from cluster import LAUNCHER, Cluster
from drill_rules import first, group
from gateway_rules import ANSWER_S, EGRESS, UPLOADED, balances, during, finished, killed, other_bytes, served, show, source, undocumented
from viewers import RUNGS, SEGMENTS, Viewers, paths, stored, write_package

EDITIONS = {"film": 1, "rare": 2}
PERIODS = ("first", "second")
LOST, ROTTEN = "high/5.ts", "high/40.ts"
ROTTEN_ON_ONE = ("high/20.ts", "high/21.ts")
QUICK_S = 2  # What docs/origins.md allows even a source that hangs.
FEW_TRIES = 50
MOST_BEHIND = 3  # Segments of a channel, which is what a player has in hand.
PAST = 1100  # Segments of the event before the story begins, so that its index needs pages.
LEAST_PAID = 0.97  # Uploads include heads, and transfers that were cut off before their proof.
LONGEST_WAIT_S = 8  # For an event's next segment, as in the audit of takeovers.


class Story:
    def __init__(self, cluster):
        self.cluster, self.record, self.phase = cluster, cluster.record, cluster.phase
        self.boxes = [cluster.box(f"box-{n}", "--upload-mbps", 40, "--cache-gb", 1) for n in range(4)]
        self.homes = [cluster.box(f"home-{n}", "--slots", 0) for n in range(2)]
        self.viewers, self.off = Viewers(self.record, self.homes), []
        self.tv, self.ended = Channel(cluster, "tv"), Channel(cluster, "ended")
        self.match, self.publishers, self.followers = Channel(cluster, "match", 20_000, PAST), [], []
        self.encoding, self.final_whistle = None, threading.Event()

    def publish(self, title, *options):
        playlist = write_package(self.cluster.out / title, EDITIONS[title])
        self.cluster.command("publish", playlist, "--title", title, *options)

    def take_stock(self, label):
        for box in self.boxes:
            written = {path: file.stat().st_mtime_ns for path, file in stored(box.data / "cache", 1).items()}
            self.record.add("stock", label=label, node=box.name, paths=written)

    def note_egress(self):
        self.record.add("egress", bytes=sum(origin.metrics()[EGRESS] for origin in self.cluster.origins))

    def fill(self):
        cluster = self.cluster
        for node in cluster.nodes:
            node.start()
        cluster.wait_ready(*cluster.nodes)
        self.publish("film", "--preheat")
        for period in PERIODS:
            with self.phase(f"old, {period} period"):
                self.viewers.play(paths("high") + paths("low"), 20)
            cluster.settle(period, self.boxes)
            cluster.command("ledger", "close", period)
            cluster.export("before", period)
            self.print_period("before", period)

    def print_period(self, label, period):
        self.record.add("csv", label=label, name=period, text=self.cluster.command("ledger", "export", "--period", period))

    def go_live(self):
        """One channel has ended before the upgrade. The other's publisher runs through it, and so does an event, which has a standby."""
        cluster = self.cluster
        cluster.repeat(SEGMENT_S, self.tv.encode)
        self.encoding = threading.Thread(target=self.encode_match, daemon=True)
        self.encoding.start()
        for channel in (self.tv, self.ended, self.match):
            channel.publish()
            cluster.wait(f"{channel.title} on air", lambda: channel.shows(self.homes[0]))
        self.ended.encode(end=True)
        cluster.wait("the channel's end", lambda: self.ended.publisher.poll() is not None)
        self.tv.watch("old", self.homes)
        self.publishers = [self.match.start_publisher("--standby"), self.match.publisher]

    def encode_match(self):
        while not self.final_whistle.wait(SEGMENT_S):
            self.match.encode()
        self.match.encode(end=True)

    def switch_off(self):
        """The two boxes with most unsettled receipts are off until the servers are upgraded. The others stay on."""
        cluster = self.cluster
        with self.phase("old, unsettled"):
            for node in cluster.ledger:
                node.kill()
            self.viewers.play(paths("high"), 20)
            sleep(4)
        self.take_stock("before")
        held = {box: box.metrics()["box_receipts_held"] for box in self.boxes}
        self.off = sorted(self.boxes, key=held.get)[2:]
        for box in self.boxes:
            self.record.add("held", node=box.name, receipts=held[box], uploaded=box.metrics()[UPLOADED], off=box in self.off)
        for box in self.off:
            self.note_uploads(box)
            box.kill()
        for node in cluster.ledger:
            node.start()
        cluster.wait_ready(*cluster.ledger)
        cluster.export("switched off")

    def note_uploads(self, box):
        self.record.add("uploaded", node=box.name, bytes=box.metrics()[UPLOADED])

    def replace(self, node):
        node.program = LAUNCHER
        node.restart()
        self.cluster.wait_ready(node)

    def upgrade_in_turn(self, nodes):
        cluster = self.cluster
        for node in nodes:
            with self.phase(f"upgrade {node.name}"):
                drain = ["drain", "--region", "local", "--index", node.name[-1]] if node in cluster.schedulers else None
                if drain:
                    cluster.command(*drain)
                if node in self.boxes:
                    self.note_uploads(node)
                self.replace(node)
                if drain:
                    cluster.command(*drain, "--undo")
                if node in self.boxes:
                    sleep(15)  # Until it lends.
                cluster.wait(f"status after {node.name}", lambda: cluster.attempt("status", "status"))
                self.tv.watch(f"after {node.name}", self.homes)

    def upgrade_running(self):
        """The changelog's steps 1 to 5. Each process is killed, which is harder than a clean stop."""
        cluster = self.cluster
        on = [box for box in self.boxes if box not in self.off]
        self.followers = [Follower(self.match, home, self.match.newest - 1) for home in self.homes]
        self.viewers.start(2)
        self.upgrade_in_turn(cluster.control)
        with self.phase("upgrade the commands"):
            cluster.program = LAUNCHER
            cluster.command("control", "backup", cluster.out / "control.json.gz")
        self.upgrade_in_turn(cluster.ledger)
        with self.phase("upgrade the ledger's backup"):
            cluster.command("ledger", "backup", cluster.out / "ledger.zip")
            for period in PERIODS:
                self.print_period("new ledger", period)
        self.upgrade_in_turn(cluster.schedulers + cluster.origins)
        with self.phase("upgrade the titles"):
            cluster.command("migrate", "--titles")
        self.upgrade_in_turn(node for pair in zip(on, self.homes) for node in pair)
        for index, name in enumerate(("standby", "publisher")):
            with self.phase(f"upgrade the {name}"):
                self.publishers[index].kill()
                self.publishers[index].wait()
                self.publishers[index] = self.match.start_publisher("--standby")
                sleep(20)
        self.viewers.stop()

    def end_match(self):
        """Its players reach the end, and a new home then plays the recording from its start."""
        cluster, home = self.cluster, self.cluster.box("home-late", "--slots", 0)
        home.start()
        self.final_whistle.set()
        self.encoding.join()
        cluster.wait("the publishers' end", lambda: all(publisher.poll() is not None for publisher in self.publishers), 150)
        cluster.wait_ready(home)
        with self.phase("the recording"):
            self.followers.append(Follower(self.match, home, 0))
            cluster.wait("the players' end", lambda: not any(follower.is_alive() for follower in self.followers), 300)
        home.kill()
        self.record.add("event", last=self.match.newest, exits=[publisher.returncode for publisher in self.publishers])
        cluster.command("purge", "--title", "match")  # Or its copies would count as the film's.
        self.note_egress()

    def switch_on(self):
        cluster = self.cluster
        cluster.command("set", "--peer-upload", "off")  # So that they earn nothing more.
        with self.phase("switch on"):
            for box in self.off:
                shutil.copytree(box.data, box.copy)
                self.replace(box)
            cluster.settle("upgraded", self.boxes)
            for box in self.boxes:
                self.note_uploads(box)
            for box in self.off:
                box.restart("old")
            cluster.wait_ready(*self.off)
            cluster.settle("replayed", self.boxes)
        cluster.command("set", "--peer-upload", "on")
        sleep(15)
        for period in PERIODS:
            cluster.export("after", period)
            self.print_period("after", period)

    def play_from_caches(self):
        cluster = self.cluster
        with self.phase("new, with origins"):
            self.viewers.play(paths("high") + paths("low"), 10)
            sleep(20)
        self.note_egress()
        for origin in cluster.origins:
            origin.kill()
        self.viewers.homes = [cluster.box("home-new", "--slots", 0)]
        self.viewers.homes[0].start()
        cluster.wait_ready(*self.viewers.homes)
        with self.phase("new, without origins"):
            self.viewers.play(paths("high"), 10)
        self.take_stock("after")
        for origin in cluster.origins:
            origin.start()
        cluster.wait_ready(*cluster.origins)
        cluster.settle("end", self.boxes)
        cluster.command("ledger", "close", "third")
        cluster.export("closed")
        for period in (*PERIODS, "third"):
            cluster.export("end", period)

    def change_publisher(self):
        cluster, homes = self.cluster, [*self.homes, *self.viewers.homes]
        self.tv.watch("old publisher", homes)
        self.ended.watch("ended", homes)
        self.tv.publish()
        sleep(15)
        self.tv.watch("new publisher", homes)
        cluster.attempt("upgraded", "status")

    def lose_segments(self):
        cluster, home = self.cluster, self.homes[0]

        def turned_away():
            return sum(origin.metrics()["origin_segments_missing_total"] for origin in cluster.origins)

        cluster.command("set", "--peer-upload", "off")  # Or boxes would copy the segments first.
        sleep(20)
        self.publish("rare")
        for origin, rotten_here in zip(cluster.origins, ROTTEN_ON_ONE):
            files = stored(origin.data, EDITIONS["rare"])
            files[LOST].unlink()
            for file in (files[ROTTEN], files[rotten_here]):
                data = file.read_bytes()
                file.write_bytes(data[:-9] + bytes([data[-9] ^ 1]) + data[-8:])
        cluster.command("set", "--peer-upload", "on")
        sleep(15)
        self.viewers.fetch(home, home.gateway, "high/63.ts", title="rare")
        for path in (LOST, ROTTEN, LOST):
            before = turned_away()
            with self.phase("missing"):
                self.viewers.fetch(home, home.gateway, path, title="rare")
            sleep(ANSWER_S)
            self.record.add("tries", path=path, count=turned_away() - before)
        with self.phase("beside the missing"):
            for path in ("high/3.ts", "high/4.ts", "high/6.ts", "high/7.ts", "high/41.ts", "low/5.ts", *ROTTEN_ON_ONE):
                self.viewers.fetch(home, home.gateway, path, title="rare")


def run(out, earlier):
    cluster = Cluster(out, earlier, origins=2)
    s = Story(cluster)
    try:
        cluster.perform(
            s.fill, s.go_live, s.switch_off, s.upgrade_running, s.end_match, s.switch_on, s.play_from_caches, s.change_publisher, s.lose_segments
        )
    finally:
        for channel in (s.tv, s.ended, s.match):
            channel.stop()
        for publisher in s.publishers:
            publisher.kill()
            publisher.wait()


def right_bytes(r):
    for q in served(r["request"]):
        yield from other_bytes(q, [EDITIONS[q["title"]]])


def ends_in_time(r):
    yield from undocumented(r, r["request"])


def upgrading(r):
    return [q for span in r["phase"] if span["name"].startswith("upgrade ") for q in during(r, span["name"]) if not killed(r, q)]


def viewing_goes_on(r):
    yield from (show(q) for q in upgrading(r) if not served([q]))


def channels_go_on(r):
    for seen in r["live"]:
        if seen["number"] < seen["encoded"] - MOST_BEHIND or seen["sha256"] != hashlib.sha256(live_content(seen["number"])).hexdigest():
            yield f"{seen['label']}: {seen['node']} lacks {seen['title']}'s bytes, at {seen['number']} of {seen['encoded']} {seen['text']}"


def event_segments(r):
    return group((q for q in r["followed"] if q["number"] is not None and not q["text"]), "node")


def event_waits(r):
    """Between a home's segments, unless it was itself restarted."""
    for node, got in event_segments(r).items():
        for earlier, later in zip(got, got[1:]):
            if not killed(r, {"node": node, "began": earlier["at"], "at": later["at"]}):
                yield later["at"] - earlier["at"], f"{node} for segment {later['number']}"


def event_goes_on(r):
    for q in r["followed"]:
        if q["text"] == "other bytes" or q["text"] and not killed(r, q):
            yield f"{q['node']} at {q['began']:.1f} s, for {'the playlist' if q['number'] is None else q['number']}: {q['text']}"
    yield from (f"{who} waited {seconds:.1f} s" for seconds, who in event_waits(r) if seconds > LONGEST_WAIT_S)


def event_is_whole(r):
    event, played = r["event"][0], event_segments(r)
    for node in ("home-0", "home-1", "home-late"):
        numbers = [q["number"] for q in played[node]]
        if numbers != list(range(0 if node == "home-late" else numbers[0], event["last"] + 1)):
            yield f"{node} got {len(numbers)} segments, from {numbers[0]} to {numbers[-1]}, and the last was {event['last']}"
    if any(event["exits"]):
        yield f"the publishers exited with {event['exits']}"


def ends_healthy(r):
    if not (status := first(r["attempt"], label="upgraded"))["succeeded"]:
        yield status["text"]


def ids_are_kept(r):
    for node, rows in group(r["box"], "node").items():
        if len({row["id"] for row in rows}) > 1:
            yield f"{node} changed its id"


def periods_are_kept(r):
    for name, exports in group(r["period"], "name").items():
        if not exports[0]["rows"] or any(balances(export) != balances(exports[0]) for export in exports):
            yield f"the period {name} is empty, or changed"
    for name, printed in group(r["csv"], "name").items():
        if len({tuple(sorted(each["text"].splitlines())) for each in printed}) > 1:  # The manual promises no order.
            yield f"the period {name} is printed differently"
    paid = Counter()
    for export in group(r["period"], "label")["end"]:
        paid.update({row[0]: row[2] for row in export["rows"]})
    earned = balances(first(r["export"], label="end"))
    for box, (_, total) in balances(first(r["export"], label="closed")).items():
        if not earned[box][1] <= paid[box] <= total:
            yield f"box {box} earned {earned[box][1]} to {total} bytes, and the periods paid {paid[box]}"


def receipts_are_kept(r):
    """What a box held unsettled is credited once: those that were off earn nothing new, and then return with their old disks again."""
    after = {row[0]: row for row in first(r["export"], label="upgraded")["rows"]}
    if sum(held["receipts"] > 0 for held in r["held"]) < 2:
        yield "fewer than two boxes held receipts"
    for held in r["held"]:
        box = first(r["box"], node=held["node"])["id"]
        _, receipts, _, viewers, _ = after.get(box, (box, 0, 0, 0, 0))
        # It may still hold some that were credited before it was switched off.
        gained, since_off = (receipts - balances(first(r["export"], label=label))[box][0] for label in (PERIODS[-1], "switched off"))
        if gained < held["receipts"] or held["off"] and (viewers > held["uploaded"] or since_off > held["receipts"]):
            yield f"{held['node']} held {held['receipts']:.0f} receipts and gained {gained}, {since_off} of them later; it sent {held['uploaded']:.0f} bytes and has {viewers}"
        if held["off"] and balances(first(r["export"], label="replayed"))[box] != balances(first(r["export"], label="upgraded"))[box]:
            yield f"{held['node']} was paid again for its old disk's receipts"


def credited_shares(r):
    credit = balances(first(r["export"], label="upgraded"))
    return {node: credit[first(r["box"], node=node)["id"]][1] / sum(run["bytes"] for run in runs) for node, runs in group(r["uploaded"], "node").items()}


def uploads_are_paid(r):
    yield from (f"{node} was credited {share:.1%} of its uploads" for node, share in credited_shares(r).items() if not LEAST_PAID <= share <= 1)


def refetched(r):
    """From the event's end on."""
    return r["egress"][1]["bytes"] - r["egress"][0]["bytes"]


def caches_are_kept(r):
    """The boxes held the whole title, so upgraded origins need send none of it. A twentieth may be for urgent starts."""
    for label, rows in group(r["stock"], "label").items():
        if lacking := {path for rung in RUNGS for path in paths(rung)}.difference(*(row["paths"] for row in rows)):
            yield f"{label} the upgrade, no box held {len(lacking)} of the segments"
    for node, (before, after) in group(r["stock"], "node").items():
        if changed := before["paths"].items() - after["paths"].items():
            yield f"{node} dropped {len(changed)} segments, or wrote them again"
    if refetched(r) > SEGMENTS * sum(RUNGS.values()) / 20:
        yield f"the origin sent {refetched(r):.0f} bytes, of a title of {SEGMENTS * sum(RUNGS.values())}"
    yield from (show(q) for q in during(r, "new, with origins") if q["status"] != 200)
    yield from (f"with no origin: {show(q)}" for q in during(r, "new, without origins") if source(q) != "peer")


def missing(r):
    return [q for q in r["request"] if q["title"] == "rare" and q["path"] in (LOST, ROTTEN)]


def missing_is_refused(r):
    for q in missing(r):
        if q["status"] != 503 or q["at"] - q["began"] > QUICK_S or "slow" in q["text"].lower():
            yield f"{show(q)} ended after {q['at'] - q['began']:.2f} s"
    yield from (f"the origin was asked {t['count']:.0f} times for {t['path']}" for t in r["tries"] if t["count"] > FEW_TRIES)
    yield from (f"beside a missing segment: {show(q)}" for q in during(r, "beside the missing") if q["status"] != 200)


def summary(r):
    return {
        "while_upgrading": dict(Counter(f"{q['status']} {source(q)}" for q in upgrading(r))),
        "event": {node: len(got) for node, got in event_segments(r).items()},
        "longest_wait_s": round(max(event_waits(r))[0], 1),
        "held": [int(held["receipts"]) for held in r["held"]],
        "credited": [round(share, 3) for share in credited_shares(r).values()],
        "origin_bytes_after": refetched(r),
        "missing": [(round(q["at"] - q["began"], 2), q["text"].strip()) for q in missing(r)],
        "tries": [t["count"] for t in r["tries"]],
    }


def shift_receipts(r, amount, label="upgraded"):
    for row in first(r["export"], label=label)["rows"]:
        row[1] += amount


RULES = {
    finished: [lambda r: r["finished"].clear()],
    right_bytes: [lambda r: served(r["request"])[-1].update(sha256="")],
    ends_in_time: [lambda r: r["request"][-1].update(at=math.inf)],
    viewing_goes_on: [lambda r: upgrading(r)[0].update(status=503)],
    channels_go_on: [lambda r: r["live"][-1].update(sha256=""), lambda r: r["live"][0].update(encoded=10**6)],
    event_goes_on: [lambda r: r["followed"][-1].update(text="503"), lambda r: event_segments(r)["home-0"][-1].update(at=math.inf)],
    event_is_whole: [lambda r: event_segments(r)["home-late"][0].update(text="404"), lambda r: r["event"][0].update(exits=[0, 1])],
    ends_healthy: [lambda r: first(r["attempt"], label="upgraded").update(succeeded=False)],
    ids_are_kept: [lambda r: r["box"][0].update(id="1")],
    periods_are_kept: [lambda r: r["period"][0]["rows"].pop(), lambda r: r["period"][-1]["rows"].pop(), lambda r: r["csv"][0].update(text="")],
    receipts_are_kept: [lambda r: shift_receipts(r, -1000), lambda r: shift_receipts(r, 1), lambda r: shift_receipts(r, 1, "replayed")],
    uploads_are_paid: [lambda r: r["uploaded"][0].update(bytes=1), lambda r: r["uploaded"][0].update(bytes=10**10)],
    caches_are_kept: [lambda r: r["egress"][1].update(bytes=10**10), lambda r: r["stock"][-1]["paths"].popitem()],
    missing_is_refused: [lambda r: missing(r)[0].update(at=math.inf), lambda r: r["tries"][0].update(count=1900)],
}
