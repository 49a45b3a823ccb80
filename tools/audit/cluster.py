"""Product processes on loopback, run through the documented commands, and a record of what was seen of them."""
import contextlib
import json
import os
import random
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import tomllib
import urllib.error
import urllib.request
from pathlib import Path

LAUNCHER = Path(os.environ.get("HEARTHCAST") or Path(__file__).resolve().parents[2] / "hearthcast")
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


def free_ports(count):
    """The first of so many in a row, below those that the kernel hands out."""
    while True:
        base = random.randrange(10_000, 30_000)
        with contextlib.suppress(OSError):
            for port in range(base, base + count):
                for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                    with socket.socket(type=kind) as probe:
                        probe.bind(("127.0.0.1", port))
            return base


def layout(host, origins):
    """A cluster.toml. Each server takes up to four ports."""
    roles = ["control"] * 3 + ["ledger"] * 3 + ["origin"] * origins + ["region.scheduler"] * 2
    base = free_ports(4 * len(roles))
    servers = (f'[[{role}]]\nhost = "{host}"\nport = {base + 4 * n}\n' for n, role in enumerate(roles))
    return '[central]\ncap_mbps = 400\n[[region]]\nname = "local"\n' + "".join(servers)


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
    def __init__(self, cluster, name, data, arguments, monitor=None, host=None):
        self.cluster, self.name, self.data, self.arguments, self.monitor = cluster, name, data, arguments, monitor
        self.program, self.host = cluster.program, host
        self.copy = cluster.out / "old-disks" / name
        self.process, self.run, self.id, self.gateway, self.port = None, 0, None, None, None

    def inside(self):
        """Sockets made meanwhile are on this node's network."""
        return self.host.inside() if self.host else contextlib.nullcontext()

    def note(self, action):
        self.cluster.record.add("node", node=self.name, action=action, run=self.run)

    def start(self):
        self.run += 1
        if self.arguments[0] == "box":
            self.monitor = self.gateway = None
            (self.data / "box.json").unlink(missing_ok=True)
        with open(self.cluster.out / "logs" / f"{self.name}.log", "a") as log:
            line = [*(self.host.prefix if self.host else []), self.program, *map(str, self.arguments)]
            self.process = subprocess.Popen(line, stdout=log, stderr=log)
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
            if self.arguments[0] == "box":  # Or it takes the folder for a copy, and holds its receipts back.
                subprocess.run([self.program, *map(str, self.arguments), "--moved"], capture_output=True, check=True)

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
        shutil.rmtree(self.copy, ignore_errors=True)
        shutil.copytree(self.data, self.copy)
        self.resume()

    def get(self, path):
        """The page from the node's metrics port, or None unless it answers 200."""
        monitor = self.monitor
        if monitor is None or self.process is None or self.process.poll() is not None:
            return None
        with self.inside():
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
    def __init__(self, out, program=LAUNCHER, origins=1, host="127.0.0.1", toml=None):
        self.out, self.folder, self.program = out, out / "cluster", program
        (out / "logs").mkdir(parents=True)
        self.record = Record(out / "record.jsonl")
        self.nodes, self.commands, self.starting, self.closed = [], [], threading.Lock(), threading.Event()
        (out / "cluster.toml").write_text(toml or layout(host, origins))
        self.command("init", "--config", out / "cluster.toml")
        config = tomllib.loads((out / "cluster.toml").read_text())
        region = config["region"][0]
        self.control = self.servers("control", config["control"])
        self.ledger = self.servers("ledger", config["ledger"])
        self.schedulers = self.servers("scheduler", region["scheduler"], "--region", region["name"])
        self.origins = self.servers("origin", config["origin"])
        self.origin = self.origins[0]

    def servers(self, role, entries, *options):
        for index, entry in enumerate(entries):
            data = self.folder / "data" / f"{role}-{index}"
            arguments = [role, "--cluster", self.folder, "--index", index, "--data", data, *options]
            self.nodes.append(Node(self, data.name, data, arguments, f"http://{entry['host']}:{entry['port'] + 2}"))
            self.nodes[-1].port = entry["port"]
        return self.nodes[-len(entries) :]

    def box(self, name, *options, host=None):
        data = self.out / "homes" / name
        ports = ["--gateway", "127.0.0.1:0", "--metrics", "127.0.0.1:0"]
        arguments = ["box", "--join", self.folder / "join.json", "--data", data, *ports, *options]
        self.nodes.append(Node(self, name, data, arguments, host=host))
        return self.nodes[-1]

    def command(self, *arguments):
        line = [self.program, *map(str, arguments), "--cluster", self.folder]
        with self.starting:
            if self.closed.is_set():
                raise Stuck(f"{arguments}: the cluster is closed")
            process = subprocess.Popen(line, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
            self.commands.append(process)
        with process:
            try:
                out, err = process.communicate(timeout=120)
            except subprocess.TimeoutExpired as late:
                raise Stuck(str(late)) from late
            finally:
                process.kill()
        if process.returncode:
            raise Stuck(f"{arguments} exited with {process.returncode}: {err[-400:] or out}")
        return out

    def attempt(self, label, *arguments):
        """Runs a command that may fail, and records whether it did."""
        try:
            succeeded, text = True, self.command(*arguments)
        except Stuck as stuck:
            succeeded, text = False, str(stuck)
        self.record.add("attempt", label=label, succeeded=succeeded, text=text)
        return succeeded

    def export(self, label=None, period=None):
        """Rows are box, receipts, bytes and, unless the program is an earlier release, viewers' and copies' bytes."""
        began = self.record.now()
        options = ["--split"] * (self.program == LAUNCHER) + ["--period", period] * bool(period)
        rows = [line.split(",") for line in self.command("ledger", "export", *options).splitlines()[1:]]
        rows = [[box, *map(int, numbers)] for box, *numbers in rows]
        self.record.add("period" if period else "export", label=label, name=period, began=began, rows=rows)

    def settle(self, label, boxes):
        """Exports the balances once no box holds a receipt."""
        time.sleep(1)
        self.wait("receipts drained", lambda: all(box.metrics().get("box_receipts_held") == 0 for box in boxes), 150)
        self.export(label)

    @contextlib.contextmanager
    def phase(self, name, **facts):
        began = self.record.now()
        print(f"{self.out.name} {began:4.0f} s  {name}", file=sys.stderr)
        yield
        self.record.add("phase", name=name, began=began, **facts)

    def perform(self, *steps):
        try:
            for step in steps:
                step()
            self.record.add("finished")
        except Stuck as stuck:
            self.record.add("stuck", why=str(stuck))
        finally:
            self.close()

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
        with self.starting:
            self.closed.set()
        for process in self.commands:
            process.kill()
            process.wait()
        for node in self.nodes:
            if node.process:
                if node.process.poll() not in (None, -signal.SIGKILL):
                    node.note("died")
                node.process.kill()
                node.process.wait()
