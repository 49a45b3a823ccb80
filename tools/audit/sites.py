"""One site of three is killed, then cut off, and returns with old disks: under viewers who fit the cap, and again in a shortage.

As a program it performs the story into the folder given, and has to be alone in new network and mount namespaces.
"""
import contextlib
import hashlib
import itertools
import re
import sys
from collections import Counter
from pathlib import Path
from time import sleep

import namespace
from channel import SEGMENT_S, Channel, live_content
from cluster import Cluster
from drill_rules import first, group
from gateway_rules import BYTES, CREDIT_SLACK, UPLOADED, VIEWERS, during, finished, other_bytes, over_rate, phase, served, show, size, source, undocumented
from takeovers import FROZEN_S
from viewers import Viewers, write_package

sys.path.append(str(Path(__file__).resolve().parents[1] / "homes"))
import network

SITES, ORIGINS = 3, 6
ORIGIN_PORT = 7200
CAPS_MBPS = {"peak": 400, "shortage": 12}  # A home keeps to one origin, so at the peak one share must carry all these few.
SHORTAGE_OUTAGE_S = 30  # Shares move after about 17 s.
OUTAGES = "shortage: killed", "shortage: cut off"
OTHER_SITES = (SITES - 1) / SITES
LIVE_BYTES = 150_000
MOST_REFUSED = 15 / 100_000


def layout():
    def servers(role, port, count):
        return "".join(f'[[{role}]]\nhost = "198.19.{n % SITES}.2"\nsite = "site{n % SITES}"\nport = {port + 10 * n}\n' for n in range(count))

    groups = servers("control", 7000, SITES) + servers("ledger", 7100, SITES) + servers("origin", ORIGIN_PORT, ORIGINS)
    return f'[central]\ncap_mbps = {CAPS_MBPS["peak"]}\n{groups}[[region]]\nname = "local"\n' + servers("region.scheduler", 7300, SITES)


class Site(network.Namespace):
    def __init__(self, number, cluster):
        super().__init__(f"site{number}")
        self.nodes = cluster.nodes[number::SITES]
        for node in self.nodes:
            node.host = self
        network.shell(f"""ip link add {self.name} type veth peer name wan netns {self.name}
            ip address add 198.19.{number}.1/24 dev {self.name}; ip link set {self.name} up""")
        self.shell(f"ip link set wan up; ip address add 198.19.{number}.2/24 dev wan; ip route add default via 198.19.{number}.1")

    @contextlib.contextmanager
    def cut(self):
        """Its servers still reach each other."""
        namespace.nft(f"""table inet cut {{ chain coming {{ type filter hook prerouting priority 0; iifname {self.name} drop; }};
            chain going {{ type filter hook postrouting priority 0; oifname {self.name} drop; }}; }}""")
        yield
        namespace.nft("delete table inet cut")

    def kill(self, disk="kept"):
        for node in self.nodes:
            node.process.kill()  # All at once, before any is waited for.
        for node in self.nodes:
            node.kill(disk)


class Story:
    def __init__(self, cluster):
        self.cluster, self.record, self.phase = cluster, cluster.record, cluster.phase
        self.sites = [Site(number, cluster) for number in range(SITES)]
        self.boxes = [cluster.box(f"box-{n}", "--upload-mbps", 40, "--cache-gb", 1, host=network.Router("cone").host()) for n in range(2)]
        routers = [network.Router("port-restricted") for _ in range(4)]
        for router in routers[1:]:
            router.filter("lonely", "ip daddr 198.18.0.0/16 drop")  # These reach no box, so they keep the origins busy.
        self.homes = [cluster.box(f"home-{n}", "--slots", 0, host=router.host()) for n, router in enumerate(routers)]
        self.lonely = routers[-1]
        self.viewers, self.channel, self.played = Viewers(self.record, self.homes), Channel(cluster, "tv", LIVE_BYTES), {}

    def start(self, nodes):
        for node in nodes:
            node.start()
        self.cluster.wait("health", lambda: all(node.ready() for node in nodes), 180)

    def count_egress(self):
        """On the way from sites to homes. A TCP packet of up to 80 bytes may be all headers."""
        ports = ", ".join(str(origin.port) for origin in self.cluster.origins)
        namespace.nft(f"""table ip egress {{ counter sent {{}}; chain through {{ type filter hook forward priority 0;
            iifname "site*" oifname "to*" ip protocol tcp ip length > 80 counter name sent;
            iifname "site*" oifname "to*" udp sport {{ {ports} }} counter name sent; }}; }}""")

        def read():
            began = self.record.now()
            sent = int(re.search(r"bytes (\d+)", namespace.nft("list counter ip egress sent"))[1])
            self.record.add("egress", node="central", run=0, began=began, sent=sent)

        self.cluster.repeat(0.04, read)

    def watch(self, home):
        playlist = self.viewers.fetch(home, home.gateway, "live.m3u8", title="tv") or b""
        for uri, number in re.findall(r"^((\d+)\.ts.*)$", playlist.decode(), re.MULTILINE):
            if int(number) > self.played.get(home.name, -1):
                self.played[home.name] = int(number)
                self.viewers.fetch(home, home.gateway, uri, title="tv")

    def set_up(self):
        cluster = self.cluster
        self.start([node for site in self.sites for node in site.nodes])
        cluster.repeat(SEGMENT_S, self.channel.encode)
        self.channel.publish()
        # Preheating needs boxes at two shards, and the second and third ids lead to different ones.
        for nodes in self.homes[:1], self.boxes, self.homes[1:]:
            self.start(nodes)
        cluster.command("publish", write_package(cluster.out / "film", 1), "--title", "film", "--preheat")
        for home in self.homes:
            with home.inside():
                cluster.wait("the channel", lambda: self.channel.shows(home))
            cluster.repeat(SEGMENT_S / 2, lambda home=home: self.viewers.stopped.is_set() or self.watch(home))
        self.count_egress()

    def add_crowd(self):
        """Enough homes that most likely every origin has one."""
        crowd = [self.cluster.box(f"crowd-{n}", "--slots", 0, host=self.lonely.host()) for n in range(2 * ORIGINS)]
        self.start(crowd)
        self.homes += crowd

    def lead_from_one_site(self):
        """Returns the site of both leaders. Every site has one of the channel's three origins."""
        cluster = self.cluster
        for replicas in itertools.cycle((cluster.ledger, cluster.control)):
            if (site := cluster.leader(cluster.control).host) is cluster.leader(cluster.ledger).host:
                return site
            old = cluster.leader(replicas)
            old.pause()
            cluster.leader([node for node in replicas if node is not old])
            old.resume()
            sleep(1)

    def wait_without(self, site, outage_s, cap_mbps):
        sleep(outage_s)
        shares = (origin.metrics().get("origin_cap_bytes_per_second", 0) for origin in self.cluster.origins if origin.host is not site)
        self.record.add("usable", part=sum(shares) / (cap_mbps * 125_000))

    def lose_a_site(self, name, outage_s, per_home_per_s):
        self.cluster.command("set", "--cap-mbps", CAPS_MBPS[name])
        with self.phase(name):
            self.viewers.start(per_home_per_s)
            with self.phase(f"{name}: calm"):
                sleep(10)
                for node in (node for site in self.sites for node in site.nodes):
                    node.save_disk()
                site = self.lead_from_one_site()
            with self.phase(f"{name}: killed", site=site.name):
                site.kill()
                self.wait_without(site, outage_s, CAPS_MBPS[name])
            with self.phase(f"{name}: back"):
                self.start(site.nodes)
                sleep(10)
                site = self.lead_from_one_site()
            with self.phase(f"{name}: cut off", site=site.name), site.cut():
                self.wait_without(site, outage_s, CAPS_MBPS[name])
            with self.phase(f"{name}: healed"):
                sleep(10)
            with self.phase(f"{name}: old disks"):
                site.kill("old")
                self.start(site.nodes)
                sleep(15)
            self.viewers.stop()
        self.cluster.settle(name, self.boxes)
        self.record.add("uploaded", label=name, by={str(box.id): box.metrics()[UPLOADED] for box in self.boxes})


def perform(out, outage_s):
    network.start_hop(ipv6=False)
    cluster = Cluster(out, toml=layout())
    s = Story(cluster)
    try:
        cluster.perform(s.set_up, lambda: s.lose_a_site("peak", outage_s, 6), s.add_crowd, lambda: s.lose_a_site("shortage", SHORTAGE_OUTAGE_S, 2))
    finally:
        s.channel.stop()


def live_segments(requests):
    return [q for q in served(requests) if q["title"] == "tv" and q["path"] != "live.m3u8"]


def on_demand(requests):
    return [q for q in served(requests) if q["title"] == "film"]


def right_bytes(r):
    for q in on_demand(r["request"]):
        yield from other_bytes(q, [1])
    for q in live_segments(r["request"]):
        if q["sha256"] != hashlib.sha256(live_content(int(q["path"].split(".")[0]), LIVE_BYTES)).hexdigest():
            yield f"{show(q)} got other bytes"


def ends_in_time(r):
    """A playlist names no source."""
    unnamed = {"hearthcast-source": "cache"}
    yield from undocumented(r, [q | {"headers": unnamed | q["headers"]} if q["path"] == "live.m3u8" else q for q in r["request"]])


def viewing_goes_on(r):
    requests = during(r, "peak")
    refused = [q for q in requests if q["status"] not in (200, 206)]
    if len(refused) > MOST_REFUSED * len(requests):
        yield from map(show, refused)


def channel_goes_on(r):
    peak = phase(r, "peak")
    for home, requests in group(during(r, "peak"), "node").items():
        for since, until in itertools.pairwise([peak["began"], *(q["at"] for q in live_segments(requests)), peak["at"]]):
            if until - since > FROZEN_S:
                yield f"{home} waited {until - since:.1f} s for a new segment, from {since:.1f} s"


def egress(r, name):
    span = phase(r, name)
    return [reading for reading in r["egress"] if span["began"] <= reading["began"] and reading["at"] <= span["at"]]


def under_cap(r):
    for name, mbps in CAPS_MBPS.items():
        yield from over_rate(egress(r, name), "sent", mbps, 1)


def used_at_end(r, name):
    """The part of the shortage's cap that was sent in this phase's last 5 s."""
    seen = [reading for reading in egress(r, name) if reading["at"] > phase(r, name)["at"] - 5]
    return (seen[-1]["sent"] - seen[0]["sent"]) / (seen[-1]["at"] - seen[0]["at"]) / (CAPS_MBPS["shortage"] * 125_000)


def shares_move(r):
    """By the other sites' word, and by the packets: they send more than their own shares had been."""
    yield from (f"at {seen['at']:.0f} s the other sites could use {seen['part']:.0%} of the cap" for seen in r["usable"] if seen["part"] < 0.9)
    yield from (f"{name}: the other sites sent {part:.0%} of the cap at the end" for name in OUTAGES if (part := used_at_end(r, name)) <= OTHER_SITES)


def credit_is_earned(r):
    for export in r["export"]:
        from_peers = [q for q in r["request"] if source(q) == "peer" and q["at"] < export["began"]]
        least = sum(map(size, on_demand(from_peers))) + LIVE_BYTES * len(live_segments(from_peers))
        credit, sent = sum(row[VIEWERS] for row in export["rows"]), first(r["uploaded"], label=export["label"])["by"]
        if not 0 < least * (1 - CREDIT_SLACK) <= credit:
            yield f"{export['label']}: {credit} bytes were credited, and clients got {least} from peers"
        yield from (f"box {row[0]} was credited {row[BYTES]} bytes and sent {sent[row[0]]:.0f}" for row in export["rows"] if row[BYTES] > sent[row[0]])


def summary(r):
    answers = {name: dict(Counter(f"{q['status']} {source(q) or ''}".strip() for q in during(r, name))) for name in CAPS_MBPS}
    return answers | {name: round(used_at_end(r, name), 2) for name in OUTAGES}


def scale_egress(r, factor):
    for reading in r["egress"]:
        reading["sent"] *= factor


def refuse_live(r):
    for q in live_segments(r["request"]):
        q["status"] = 503


def credit_twice(r):
    for row in r["export"][-1]["rows"]:
        row[BYTES] *= 2


RULES = {
    finished: [lambda r: r["finished"].clear()],
    right_bytes: [lambda r: on_demand(r["request"])[0].update(sha256=""), lambda r: live_segments(r["request"])[0].update(sha256="")],
    ends_in_time: [lambda r: r["request"][0].update(status=0)],
    viewing_goes_on: [refuse_live],
    channel_goes_on: [refuse_live],
    under_cap: [lambda r: scale_egress(r, 2)],
    shares_move: [lambda r: r["usable"][0].update(part=OTHER_SITES), lambda r: scale_egress(r, OTHER_SITES)],
    credit_is_earned: [lambda r: r["export"][-1]["rows"].clear(), credit_twice],
}

if __name__ == "__main__":
    namespace.enter()
    perform(Path(sys.argv[1]), int(sys.argv[2]))
