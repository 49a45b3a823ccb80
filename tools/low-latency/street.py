"""A cluster, a street of homes and one channel, and the trials that are run on them. Each returns whether its marks were met."""
import collections
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import network
import stitcher
from followers import Follower
from product import Cluster, Home, wait_for, web
from screens import PAGE, Screen
from source import RUNGS

SOURCE = f"http://{network.SERVER_IPV4}:8090"
ENTRIES = {"hls": "master.m3u8", "dash": "live.mpd"}
PLAYERS = {"hls": ("hls.js", "shaka"), "dash": ("dash.js", "shaka")}
MOST_BEHIND_S, SETTLING_S, LONGEST_ANSWER_S = 3.5, 15, 8
UPLINK_MBPS = 20
EXPECTED = 60  # An announced audience has relays at once, and more than one level of them.


class Street:
    def __init__(self, program, out, kind, homes):
        self.out, self.kind = out, kind
        network.start_hop(False)
        subprocess.Popen([sys.executable, Path(__file__).with_name("source.py"), out / "clip.mov", "--host", network.SERVER_IPV4])
        self.cluster = Cluster(program, Path(tempfile.mkdtemp(prefix="run-", dir=out)), False, origins=2)
        print("logs:", self.cluster.folder)
        self.routers = [network.Router("port-restricted", round_trip_ms=20, uplink_mbps=UPLINK_MBPS) for _ in range(homes)]
        self.homes = [self.cluster.box(router.host(), "--gateway-origin", PAGE) for router in self.routers]
        for home in self.homes:
            wait_for(home.name, (home.data / "box.json").exists)
        self.publisher = self.cluster.start("publisher", ["publish", f"{SOURCE}/{ENTRIES[kind]}", "--title", kind, "--live", "--public-urls", "--expect", EXPECTED, "--cluster", self.cluster.path])
        self.url = f"http://{Home.GATEWAY}/{kind}/{ENTRIES[kind]}"
        self.epoch = float(web.open(f"{SOURCE}/epoch").read())
        wait_for("the channel", lambda: f"/{kind}/" in (self.cluster.folder / "publisher.log").read_text())
        time.sleep(SETTLING_S)
        self.followers = [Follower(home, SOURCE, len(RUNGS) - 1, self.epoch) for home in self.homes[2:4]] if kind == "hls" else []
        time.sleep(homes)  # Until then the homes' compilers fill the machine.

    def relays(self):
        """Homes that play nothing themselves, by how much they have pushed to other relays."""
        for what, share in ("the busiest relay", 0), ("a middling relay", 0.2), ("a quiet relay", 0.5):
            left = [home for home in self.homes[4:] if home.process.poll() is None]
            yield what, sorted(left, key=lambda home: -home.metric("box_pushes_total"))[int(share * len(left))]

    def supply(self, uplink_mbps, cap_mbps):
        self.cluster.run("set", "--cap-mbps", cap_mbps)
        for router in self.routers:
            router.shape(uplink_mbps, network.BUFFER_MS)

    def tune_in(self, url):
        """Each player in a home of its own. Their figures count from when they have settled."""
        self.screens = [Screen(home.host, player, url, self.out) for home, player in zip(self.homes, PLAYERS[self.kind])]
        for screen in self.screens:  # One at a time, and at different places in a segment. Real homes do not share a processor.
            time.sleep(5.3)
            screen.turn.set()
        time.sleep(SETTLING_S)
        self.since = 0
        self.watch("tuning in", 0)

    def watch(self, what, seconds):
        """Prints what all have seen since the last time. Returns the screens' figures, or None if a promise was broken."""
        time.sleep(seconds)
        print(f"{what}:")
        figures = [screen.figures(self.epoch, self.since) for screen in self.screens]
        for screen, seen in zip(self.screens, figures):
            print(f"  {screen.name:<13}", seen)
        delays = sorted(delay for one in self.followers for delay in one.delays_s) or [0]
        wrong, longest_s = sum(one.wrong for one in self.followers), max((one.longest_s for one in self.followers), default=0)
        sources = sum((one.bytes_from for one in self.followers), collections.Counter())
        if self.followers:
            print(f"  scripts: {sum(len(one.delays_s) for one in self.followers)} parts, {wrong} wrong, {sum(one.failed for one in self.followers)} requests failed, the longest took {longest_s:.1f} s;",
                  f"from the packager in {statistics.median(delays):.2f} s, 99% in {delays[len(delays) * 99 // 100]:.2f} s;",
                  {name: f"{count / sources.total():.1%}" for name, count in sources.items()})
        self.since = time.time()
        for one in self.followers:
            one.reset()
        return figures if not wrong and longest_s < LONGEST_ANSWER_S else None

    def tune_out(self):
        for number, screen in enumerate(self.screens):
            screen.close(self.cluster.folder / f"screen-{number}.log")


def steady(street, seconds, url=None):
    """Nothing fails."""
    street.tune_in(url or street.url)
    figures = street.watch("steady", seconds)
    street.tune_out()
    return figures and all(seen["most_behind_s"] <= MOST_BEHIND_S and not seen["stalls"] for seen in figures)


def direct(street, seconds):
    """The same from the source's own server, for comparison."""
    return steady(street, seconds, f"{SOURCE}/{ENTRIES[street.kind]}")


def stitched(street, seconds):
    """An ad stitcher's playlists name the HLS channel's segments before homes have heard of them."""
    street.tune_in(stitcher.serve(street.url.rpartition("/")[0], SOURCE))
    figures = street.watch("stitched", seconds)
    street.tune_out()
    return figures and not any(seen["stalls"] or seen["errors"] for seen in figures)


def through(street, events):
    """Each event is a generator's step. Every picture has to be moving again at the end."""
    street.tune_in(street.url)
    kept = [street.watch(what, seconds) for what, seconds in events]
    last = street.watch("afterwards", SETTLING_S)
    street.tune_out()
    return all(kept) and last and all(seen["longest_still_s"] < 2 for seen in last)


def faults(street, _):
    """Kills relays from the top of the trees down, and then each origin and each scheduler, which come back."""

    def events():
        for what, home in street.relays():
            home.process.kill()
            yield f"{what} is killed", 20
        for name in "origin-0", "origin-1", "scheduler-0", "scheduler-1":
            street.cluster.servers[name].kill()
            yield f"{name} is killed", 25
            street.cluster.servers[name] = street.cluster.starts[name]()
            yield f"{name} is back", 20

    return through(street, events())


def shortage(street, _):
    """The screens' lines fall to 2 Mbps; then every uplink falls to 1 Mbps, and the cap to 10."""

    def events():
        for router in street.routers[:len(street.screens)]:
            network.shell(f"tc qdisc replace dev to{router.number} root tbf rate 2mbit burst 16k latency 100ms")
        yield "thin lines", 20
        yield "still thin", 20
        for router in street.routers[:len(street.screens)]:
            network.shell(f"tc qdisc del dev to{router.number} root")
        yield "the lines are back", 30
        street.supply(1, 10)
        yield "little supply", 20
        yield "still little", 20
        street.supply(UPLINK_MBPS, 400)
        yield "the supply is back", 30

    return through(street, events())


def outage(street, _):
    """The publisher freezes for 10 s."""

    def events():
        street.publisher.send_signal(signal.SIGSTOP)
        yield "the publisher is frozen", 10
        street.publisher.send_signal(signal.SIGCONT)
        yield "it goes on", 20

    return through(street, events())


TRIALS = {trial.__name__: trial for trial in (steady, direct, stitched, faults, shortage, outage)}
