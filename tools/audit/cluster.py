"""Product processes on loopback, run through the documented commands, and a record of what was seen of them."""
import json
import shutil
import signal
import subprocess
import threading
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

LAUNCHER = Path(__file__).resolve().parents[2] / "hearthcast"
LOOPBACK = urllib.request.build_opener(urllib.request.ProxyHandler({}))


def read_page(url):
    try:
        with LOOPBACK.open(url, timeout=1) as answer:
            return answer.read().decode()
    except OSError:
        return None


def parse_metrics(page):
    lines = (page or "").splitlines()
    pairs = (line.removeprefix("hearthcast_").rsplit(" ", 1) for line in lines if line.startswith("hearthcast_"))
    return {name: float(value) for name, value in pairs}


class Stuck(Exception):
    """The cluster did not reach a state that the rest of the run needs."""


class Record:
    """One JSON object a line. Times are seconds since the start, on this program's monotonic clock."""

    def __init__(self, path):
        self.file = open(path, "w", buffering=1)
        self.lock = threading.Lock()
        self.zero = time.monotonic()

    def now(self):
        return time.monotonic() - self.zero

    def add(self, kind, **fields):
        with self.lock:
            self.file.write(json.dumps({"kind": kind, "at": self.now(), **fields}) + "\n")


class Node:
    def __init__(self, cluster, name, data, arguments, monitor=None):
        self.cluster, self.name, self.data, self.arguments, self.monitor = cluster, name, data, arguments, monitor
        self.copy = cluster.out / "old-disks" / name
        self.process, self.run, self.id, self.gateway = None, 0, None, None

    def note(self, action):
        self.cluster.record.add("node", node=self.name, action=action, run=self.run)

    def start(self):
        self.run += 1
        if self.arguments[0] == "box":
            self.monitor = self.gateway = None
            (self.data / "box.json").unlink(missing_ok=True)
        with open(self.cluster.out / "logs" / f"{self.name}.log", "a") as log:
            self.process = subprocess.Popen([LAUNCHER, *map(str, self.arguments)], stdout=log, stderr=log)
        self.note("start")

    def kill(self, disk="kept"):
        self.note("kill")
        if self.arguments[0] == "box":
            self.monitor = self.gateway = None
        self.process.kill()
        self.process.wait()
        if disk != "kept":
            shutil.rmtree(self.data, ignore_errors=True)
        if disk == "old":
            shutil.copytree(self.copy, self.data)

    def restart(self, disk="kept"):
        self.kill(disk)
        self.start()

    def pause(self):
        self.note("pause")
        self.process.send_signal(signal.SIGSTOP)

    def resume(self):
        self.process.send_signal(signal.SIGCONT)
        self.note("resume")

    def save_disk(self):
        self.pause()
        time.sleep(0.02)
        shutil.copytree(self.data, self.copy)
        self.resume()

    def get(self, path):
        """The page from the node's metrics port, or None unless it answers 200."""
        monitor = self.monitor
        if monitor is None or self.process is None or self.process.poll() is not None:
            return None
        return read_page(monitor + path)

    def metrics(self):
        return parse_metrics(self.get("/metrics"))

    def ready(self):
        if self.arguments[0] != "box":
            return self.get("/health") is not None
        if self.monitor is None:
            try:
                box = json.loads((self.data / "box.json").read_text())
            except (OSError, ValueError):
                return False
            self.id, self.gateway = box["id"], box["gateway"]
            self.monitor = box["metrics"].removesuffix("/metrics")
            self.cluster.record.add("box", node=self.name, id=str(self.id), run=self.run)
        return True


class Cluster:
    def __init__(self, out):
        self.out, self.folder = out, out / "cluster"
        (out / "logs").mkdir(parents=True)
        self.record = Record(out / "record.jsonl")
        self.nodes, self.closed = [], threading.Event()
        self.command("init")
        config = tomllib.loads((self.folder / "cluster.toml").read_text())
        region = config["region"][0]
        self.control = self.servers("control", config["control"])
        self.ledger = self.servers("ledger", config["ledger"])
        self.schedulers = self.servers("scheduler", region["scheduler"], "--region", region["name"])
        [self.origin] = self.servers("origin", config["origin"])

    def servers(self, role, entries, *options):
        for index, entry in enumerate(entries):
            data = self.folder / "data" / f"{role}-{index}"
            arguments = [role, "--cluster", self.folder, "--index", index, "--data", data, *options]
            self.nodes.append(Node(self, data.name, data, arguments, f"http://127.0.0.1:{entry['metrics_port']}"))
        return self.nodes[-len(entries) :]

    def box(self, name, *options):
        data = self.out / "homes" / name
        ports = ["--gateway", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]
        arguments = ["box", "--join", self.folder / "join.json", "--data", data, *ports, *options]
        self.nodes.append(Node(self, name, data, arguments))
        return self.nodes[-1]

    def command(self, *arguments):
        line = [LAUNCHER, *map(str, arguments), "--cluster", self.folder]
        try:
            done = subprocess.run(line, capture_output=True, text=True, timeout=120)
        except subprocess.TimeoutExpired as late:
            raise Stuck(str(late)) from late
        if done.returncode:
            raise Stuck(f"{arguments} exited with {done.returncode}: {done.stderr[-400:]}")
        return done.stdout

    def export(self, label=None):
        began = self.record.now()
        rows = [line.split(",") for line in self.command("ledger", "export").splitlines()[1:]]
        self.record.add("export", label=label, began=began, rows=[[box, int(n), int(size)] for box, n, size in rows])

    def wait(self, what, condition, seconds=60):
        end = time.monotonic() + seconds
        while not (result := condition()):
            if time.monotonic() > end:
                raise Stuck(f"{what}: not within {seconds} s")
            time.sleep(0.1)
        return result

    def wait_ready(self, *nodes):
        for node in nodes:
            self.wait(f"{node.name} ready", node.ready)
            node.note("ready")

    def leader(self, group):
        def leading():
            return next((node for node in group if node.metrics().get("replica_leader") == 1), None)

        return self.wait("a leader", leading)

    def sample(self, node, names):
        began, run = self.record.now(), node.run
        metrics = node.metrics()
        if metrics and run == node.run:
            values = {name: metrics[name] for name in names if name in metrics}
            self.record.add("sample", node=node.name, run=run, began=began, **values)

    def repeat(self, period_s, action):
        def loop():
            while not self.closed.wait(period_s):
                action()

        threading.Thread(target=loop, daemon=True).start()

    def close(self):
        self.closed.set()
        for node in self.nodes:
            if node.process:
                if node.process.poll() not in (None, -signal.SIGKILL):
                    node.note("died")
                node.process.kill()
                node.process.wait()
