"""A real cluster on the hop, real `box` processes in the homes, and players that use their gateways."""
import collections
import itertools
import json
import os
import re
import subprocess
import threading
import time
import urllib.parse
import urllib.request
from pathlib import Path

from network import SERVER_IPV4, SERVER_IPV6

ORIGIN_PORT, SHARD_PORTS = 7400, (7500, 7510)
SERVER_FLAGS = "-XX:+UseSerialGC -XX:TieredStopAtLevel=1 -Xmx400m"
ORIGIN_FLAGS = "-Xmx400m"  # Only optimised code uses the processor's AES instructions.
PATIENCE_S = 240

web = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def wait_for(what, condition):
    deadline = time.monotonic() + PATIENCE_S
    while not condition():
        if time.monotonic() > deadline:
            raise TimeoutError(f"gave up waiting for {what}")
        time.sleep(0.3)


def background(task, *args):
    thread = threading.Thread(target=task, args=args, daemon=True)
    thread.start()
    return thread


def playlist(first, end, segment_s):
    head = f"#EXTM3U\n#EXT-X-TARGETDURATION:{segment_s}\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
    return head + "".join(f"#EXTINF:{segment_s},\n{number}.ts\n" for number in range(first, end))


class Cluster:
    def __init__(self, program, folder, ipv6, uptime_s=0):
        self.uptime_s = uptime_s
        self.program, self.folder, self.path = program, folder, folder / "cluster"
        self.homes = itertools.count()
        host = json.dumps([SERVER_IPV4, SERVER_IPV6] if ipv6 else SERVER_IPV4)
        roles = {"control": (7000, 3), "ledger": (7200, 3), "origin": (ORIGIN_PORT, 1), "region.scheduler": (SHARD_PORTS[0], len(SHARD_PORTS))}
        toml = '[central]\ncap_mbps = 400\n[[region]]\nname = "town"\n'
        for role, (port, count) in roles.items():
            toml += "".join(f"[[{role}]]\nhost = {host}\nport = {port + 10 * index}\n" for index in range(count))
        (folder / "cluster.toml").write_text(toml)
        self.run("init", "--config", folder / "cluster.toml")
        for role, (_, count) in roles.items():
            command = ["scheduler", "--region", "town"] if "." in role else [role]
            for index in range(count):
                flags = ORIGIN_FLAGS if role == "origin" else SERVER_FLAGS
                self.start(f"{command[0]}-{index}", [*command, "--cluster", self.path, "--index", index], flags)

    def start(self, name, args, flags="", prefix=()):
        with (self.folder / f"{name}.log").open("ab") as log:
            environment = {**os.environ, "HEARTHCAST_JAVA_OPTS": flags}
            return subprocess.Popen([*prefix, *self.program, *map(str, args)], env=environment, stdout=log, stderr=log)

    def run(self, *args):
        def done():
            failed = self.start("commands", [*args, "--cluster", self.path]).wait()
            log = (self.folder / "commands.log").read_text()
            if failed and not log.rstrip().endswith("is starting)"):
                raise RuntimeError(log)
            return not failed

        wait_for("the servers to start", done)

    def publish(self, title, segments, segment_bytes, segment_s):
        package = self.folder / title
        package.mkdir()
        for number in range(segments):
            (package / f"{number}.ts").write_bytes(os.urandom(segment_bytes))
        (package / "index.m3u8").write_text(playlist(0, segments, segment_s) + "#EXT-X-ENDLIST\n")
        self.run("publish", package / "index.m3u8", "--title", title)

    def broadcast(self, title, segment_bytes, segment_s):
        package = self.folder / title
        package.mkdir()

        def encode():
            for number, _ in enumerate(every(segment_s)):
                (package / f"{number}.ts").write_bytes(os.urandom(segment_bytes))
                (package / "draft").write_text(playlist(max(0, number - 7), number + 1, segment_s))
                (package / "draft").rename(package / "index.m3u8")

        background(encode)
        wait_for("the encoder", (package / "index.m3u8").exists)
        self.start(title, ["publish", package / "index.m3u8", "--title", title, "--live", "--cluster", self.path])

    def box(self, host, *options):
        return Home(self, host, f"box-{next(self.homes)}", options)

    def viewer(self, host):
        return Home(self, host, f"viewer-{next(self.homes)}", ["--slots", 0, "--cache-gb", 0])


def every(period_s):
    began = time.monotonic()
    for turn in itertools.count():
        time.sleep(max(0, began + turn * period_s - time.monotonic()))
        yield


class Home:
    GATEWAY, METRICS = "127.0.0.1:8080", "127.0.0.1:8081"

    def __init__(self, cluster, host, name, options):
        self.cluster, self.host, self.name = cluster, host, name
        self.data = cluster.folder / name
        args = ["box", "--join", cluster.path / "join.json", "--data", self.data, *options]
        args += ["--gateway", self.GATEWAY, "--metrics", self.METRICS]
        self.process = cluster.start(name, args, os.environ.get("HEARTHCAST_JAVA_OPTS", ""), host.prefix)

    def get(self, url):
        wait_for(self.name, (self.data / "box.json").exists)
        with self.host.inside(), web.open(url, timeout=30) as response:
            return response.read(), response.headers

    def metric(self, name):
        text = self.get(f"http://{self.METRICS}/metrics")[0].decode()
        return float(re.search(rf"^hearthcast_{name} (\S+)", text, re.M)[1])

    def cpu_s(self):
        return sum(map(int, Path(f"/proc/{self.process.pid}/stat").read_text().split()[13:15])) / os.sysconf("SC_CLK_TCK")

    def peak_resident_mb(self):
        return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{self.process.pid}/status").read_text())[1]) * 1024e-6

    def segments(self, title):
        """The URLs in the title's playlist now, or none before it is listed."""
        url = f"http://{self.GATEWAY}/{title}/index.m3u8"
        try:
            lines = self.get(url)[0].decode().splitlines()
        except OSError:
            return []
        return [urllib.parse.urljoin(url, line) for line in lines if line and not line.startswith("#")]


class Player:
    """Counts where segments came from, and checks each against the published file. Each failed try counts."""

    def __init__(self, home, title, tries=1):
        self.home, self.title, self.tries = home, title, tries
        self.outcomes = collections.Counter()
        self.arrivals = []
        wait_for(f"{title} to be listed", lambda: home.segments(title))

    def fetch(self, url):
        any(self.try_once(url) != "failed" for _ in range(self.tries))

    def try_once(self, url):
        try:
            content, headers = self.home.get(url)
            published = self.home.cluster.folder / self.title / Path(urllib.parse.urlsplit(url).path).name
            outcome = headers["Hearthcast-Source"] if content == published.read_bytes() else "failed"
        except OSError:
            content, outcome = b"", "failed"
            time.sleep(0.5)
        self.outcomes[outcome] += 1
        self.arrivals.append((time.monotonic(), outcome, len(content)))
        return outcome

    def play(self, first, count, segment_s):
        """Goes round the title at this pace; 0 is as fast as it can."""
        urls = itertools.islice(itertools.cycle(self.home.segments(self.title)), first, first + count)
        for url, _ in zip(urls, every(segment_s)):
            self.fetch(url)

    def follow(self, count):
        """Joins a live title three segments from its edge."""
        seen = set(self.home.segments(self.title)[:-3])
        for _ in every(0.5):
            for url in self.home.segments(self.title):
                if url not in seen and self.outcomes.total() < count:
                    seen.add(url)
                    self.fetch(url)
            if self.outcomes.total() >= count:
                return
