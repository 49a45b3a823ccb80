"""What the black-box run does to the cluster. It only acts and records; gateway_rules.py judges."""
import contextlib
import random
from concurrent.futures import ThreadPoolExecutor
from time import sleep

import automatic
from cluster import Cluster, Stuck
from viewers import Viewers, write_package

HIGH_CAP_MBPS, LOW_CAP_MBPS = 200, 8
UPLOAD_MBPS = {"box-0": 40, "box-1": 40, "box-2": 40, "box-3": 40, "box-4": 40, "box-5": 6}
BOX_METRICS = ("box_uploaded_bytes_total", "box_cache_bytes", "box_receipts_held", "box_cache_lost_total")


class Story:
    def __init__(self, cluster):
        self.cluster, self.record, self.phase = cluster, cluster.record, cluster.phase
        self.servers = list(cluster.nodes)
        self.boxes = [cluster.box(name, "--upload-mbps", mbps, "--cache-gb", 1) for name, mbps in UPLOAD_MBPS.items()]
        self.homes = [cluster.box(f"home-{n}", "--slots", 0) for n in range(4)]
        self.viewers = Viewers(self.record, self.homes)

    def publish(self, edition, *options):
        playlist = write_package(self.cluster.out / f"edition-{edition}", edition)
        with self.phase("publish", edition=edition):
            self.cluster.command("publish", playlist, "--title", "film", *options)

    def set_cap(self, mbps):
        with self.phase("set cap", mbps=mbps):
            self.cluster.command("set", "--cap-mbps", mbps)

    def settle(self, label):
        self.cluster.settle(label, self.boxes)

    def set_up(self):
        cluster = self.cluster
        for node in cluster.nodes:
            node.start()
        cluster.wait_ready(*cluster.nodes)
        for box in self.boxes:
            self.record.add("limit", node=box.name, mbps=UPLOAD_MBPS[box.name])
            cluster.repeat(0.25, lambda box=box: cluster.sample(box, BOX_METRICS))
        cluster.repeat(0.04, lambda: cluster.sample(cluster.origin, ["origin_egress_bytes_total"]))
        self.set_cap(HIGH_CAP_MBPS)
        self.publish(1, "--preheat")
        for node in self.servers:
            node.save_disk()
        self.settle("start")
        cluster.repeat(4, self.try_export)

    def try_export(self):
        with contextlib.suppress(Stuck):
            self.cluster.export()

    def servers_fail(self):
        """Faults that are promised to cost viewers nothing, long enough for receipts to be sent into them."""
        cluster = self.cluster
        with self.phase("servers fail"):
            self.viewers.start(5, steady=True)
            for node in cluster.control:
                node.kill()
            sleep(4)
            cluster.schedulers[0].restart("empty")
            cluster.wait_ready(cluster.schedulers[0])
            self.homes[0].restart()
            cluster.wait_ready(self.homes[0])
            sleep(10)
            self.boxes[1].save_disk()
            sleep(6)
            for disk in ("old", "empty"):
                leader = cluster.leader(cluster.ledger)
                leader.restart(disk)
                cluster.wait_ready(leader)
            leader = cluster.leader(cluster.ledger)
            leader.pause()
            cluster.schedulers[1].pause()
            sleep(6)
            leader.resume()
            cluster.schedulers[1].resume()
            sleep(1)
            for node in cluster.ledger:
                node.kill()
            sleep(6)
            cluster.control[0].kill("empty")
            for node in cluster.ledger + cluster.control:
                node.start()
            cluster.wait_ready(*cluster.ledger, *cluster.control)
            self.viewers.stop()
        self.settle("after servers fail")

    def spoil_cache(self, box):
        """Changes a byte, cuts a file short, or puts another segment's sound file in its place."""
        files = sorted(path for path in (box.data / "cache" / "segments").rglob("*") if path.is_file())
        sound = [path.read_bytes() for path in files]
        draw = random.Random(2)
        for n, (path, data) in enumerate(zip(files, sound)):
            at = draw.randrange(len(data))
            path.write_bytes([data[:at] + bytes([data[at] ^ 1]) + data[at + 1 :], data[:at], sound[n - 1]][n % 3])
        self.record.add("spoiled", node=box.name, files=len(files))

    def boxes_fail(self):
        cluster, boxes = self.cluster, self.boxes
        self.viewers.start(5)
        with self.phase("boxes fail"):
            self.spoil_cache(boxes[0])
            self.spoil_cache(boxes[4])
            for _ in range(30):
                self.viewers.ask(boxes[0])
            sleep(3)
            boxes[1].restart("old")
            boxes[2].pause()
            leader = cluster.leader(cluster.control)
            leader.restart("old")
            cluster.wait_ready(leader, boxes[1])
            boxes[5].restart("empty")
            cluster.wait_ready(boxes[5])
            sleep(8)
            boxes[2].resume()
            sleep(4)
        with self.phase("revoke", nodes=[boxes[3].name, self.homes[3].name]):
            for node in (boxes[3], self.homes[3]):
                cluster.command("revoke", "--box", node.id)
        sleep(4)
        with self.phase("schedulers fail"):
            for node in cluster.control:
                node.kill()
            for node in cluster.schedulers:
                node.kill("old")
            sleep(10)
            for node in cluster.schedulers:
                node.start()
            cluster.wait_ready(*cluster.schedulers)
            sleep(12)
        for node in cluster.control:
            node.start()
        cluster.wait_ready(*cluster.control)
        self.viewers.stop()

    def shortage(self):
        """Only the origin, at a third of the demand. Its old disk remembers the high cap."""
        cluster, origin = self.cluster, self.cluster.origin
        self.set_cap(LOW_CAP_MBPS)
        cluster.command("set", "--peer-upload", "off")
        with self.phase("shortage"):
            self.viewers.start(5)
            sleep(20)
            origin.pause()
            sleep(3)
            origin.resume()
            sleep(3)
            for node in cluster.control:
                node.kill()
            origin.restart("old")
            cluster.wait_ready(origin)
            for node in cluster.control:
                node.start()
            sleep(8)
            self.viewers.stop()
        cluster.wait_ready(*cluster.control)
        self.set_cap(HIGH_CAP_MBPS)

    def automatic_stream(self):
        """Peers are still off. The homes that are not revoked need over the cap on the top rung, until a scheduler has restarted."""
        cluster = self.cluster

        def faults():
            sleep(10)
            cluster.schedulers[0].restart()
            cluster.wait_ready(cluster.schedulers[0])
            sleep(10)
            self.set_cap(HIGH_CAP_MBPS)

        automatic.publish(cluster)
        self.set_cap(LOW_CAP_MBPS)
        with self.phase("automatic stream"), ThreadPoolExecutor(1) as aside:
            healed = aside.submit(faults)
            automatic.play(self.viewers, self.homes[:3])
            healed.result()
        cluster.command("unpublish", "--title", automatic.TITLE)

    def stale_restart(self):
        """The origin returns with an old disk, and the only server that it can reach has missed a lowering of the cap."""
        cluster = self.cluster
        stale, current = cluster.schedulers
        sleep(1)
        stale.kill()
        self.set_cap(LOW_CAP_MBPS)
        others = [*cluster.control, *cluster.ledger, current]
        with self.phase("stale restart"):
            for node in others:
                node.pause()
            cluster.origin.restart("old")
            stale.start()
            self.viewers.start(5)
            sleep(22)
            for node in others:
                node.resume()
            self.viewers.stop()
        cluster.wait_ready(*self.servers)
        self.set_cap(HIGH_CAP_MBPS)
        cluster.command("set", "--peer-upload", "on")

    def editions(self):
        cluster = self.cluster
        cluster.origin.restart("empty")
        self.viewers.start(5)
        cluster.wait("the origin's port", cluster.origin.metrics)
        self.publish(2)
        cluster.wait_ready(cluster.origin)  # It is unwell while it lacks a title.
        sleep(5)
        with self.phase("new edition"):
            sleep(5)
        with self.phase("unpublish"):
            cluster.command("unpublish", "--title", "film")
        sleep(7)
        self.viewers.stop()

    def finish(self):
        cluster = self.cluster
        with self.phase("restore", nodes=[self.boxes[3].name]):
            cluster.command("revoke", "--box", self.boxes[3].id, "--undo")
        self.settle("end")
        for node in cluster.ledger:
            node.kill()
        for node in cluster.ledger:
            node.start()
        cluster.export("end, restarted")


def run(out):
    cluster = Cluster(out)
    s = Story(cluster)
    cluster.perform(s.set_up, s.servers_fail, s.boxes_fail, s.shortage, s.automatic_stream, s.stale_restart, s.editions, s.finish)
