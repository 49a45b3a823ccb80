"""A drill on shards so large that idle boxes renew without acks. Adds one-way cuts, and shows that patience was in force.

As a program it runs the drill into the folder given, and has to be alone in a new network namespace.
"""
import json
import os
import signal
import subprocess
import sys
import time
import tomllib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import drill_rules
from cluster import LAUNCHER, parse_metrics, read_page

SCENARIO = Path(__file__).resolve().with_name("patience.toml")
COMMAND = ["unshare", "--map-root-user", "--net", sys.executable, "-B", Path(__file__).resolve()]
COUNTERS = ("acks_total", "renewals_total", "leases_total", "terms_total", "boxes_called_total", "boxes")

# The message type is the UDP packet's 22nd byte (docs/protocols.md); wire.xml numbers Renew 4 and Ack 5.
LOSSES = {
    "all it sends": "udp sport {port}",
    "all it is sent": "udp dport {port}",
    "its acks": "udp sport {port} @th,168,8 5",
    "its renewals": "udp dport {port} @th,168,8 4",
}
CUTS = [
    {"at_s": 35, "for_s": 50, "region": "west", "index": 0, "loses": "all it sends"},
    {"at_s": 105, "for_s": 50, "region": "north", "index": 1, "loses": "all it is sent"},
    {"at_s": 170, "for_s": 45, "region": "north", "index": 2, "loses": "its acks"},
    {"at_s": 170, "for_s": 45, "region": "east", "index": 2, "loses": "its renewals"},
]
MANY_BOXES = 1000
ACK_CYCLE_S = 28


def nft(*words):
    return subprocess.run(["nft", *words], stdout=subprocess.PIPE, text=True, check=True).stdout


def cut_off(number, port):
    match = LOSSES[CUTS[number]["loses"]].format(port=port)
    nft(f"table inet cut{number} {{ chain input {{ type filter hook input priority 0; {match} counter drop; }}; }}")


def heal(number):
    """Returns how many datagrams the cut dropped."""
    listing = json.loads(nft("--json", f"list table inet cut{number}"))["nftables"]
    nft(f"delete table inet cut{number}")
    steps = next(item["rule"]["expr"] for item in listing if "rule" in item)
    return next(step["counter"]["packets"] for step in steps if "counter" in step)


def await_zero(drill, work):
    """The scenario's time 0 on the monotonic clock, or None if the drill ends first."""
    bulletin = work / "bulletin.json"
    while drill.poll() is None:
        if bulletin.exists() and (posted := json.loads(bulletin.read_text()))["phase"] == "RUNNING":
            return posted["zeroNs"] / 1e9
        time.sleep(0.2)
    return None


def accompany(drill, out):
    """Applies the cuts, and writes them and each scheduler's counters to watched.jsonl."""
    if (zero := await_zero(drill, out / "drill")) is None:
        return
    regions = tomllib.loads((out / "drill/cluster/cluster.toml").read_text())["region"]
    schedulers = {(region["name"], n): entry for region in regions for n, entry in enumerate(region["scheduler"])}
    with open(out / "watched.jsonl", "w", buffering=1) as file, ThreadPoolExecutor(2 * len(schedulers)) as pool:

        def note(kind, **fields):
            file.write(json.dumps({"kind": kind, "at_s": time.monotonic() - zero, **fields}) + "\n")

        def sample(region, index):
            metrics = parse_metrics(read_page(f"http://127.0.0.1:{schedulers[region, index]['metrics_port']}/metrics"))
            values = {name.partition("{")[0].removeprefix("scheduler_"): value for name, value in metrics.items()}
            if values:
                note("sample", region=region, index=index, **{name: values[name] for name in COUNTERS})

        for second in range(tomllib.loads(SCENARIO.read_text())["duration_s"]):
            time.sleep(max(0, zero + second - time.monotonic()))
            for number, cut in enumerate(CUTS):
                if second == cut["at_s"]:
                    cut_off(number, schedulers[cut["region"], cut["index"]]["port"])
                elif second == cut["at_s"] + cut["for_s"]:
                    note("healed", cut=number, dropped=heal(number))
            for scheduler in schedulers:
                pool.submit(sample, *scheduler)


def perform(out):
    if os.readlink("/proc/self/ns/net") == os.environ.get("AUDIT_OUTER_NETWORK", os.readlink("/proc/self/ns/net")):
        sys.exit("patience.py changes its network's packet filter, so only tools/audit/run may start it")
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    drill = subprocess.Popen([LAUNCHER, "drill", SCENARIO, "--out", out])
    try:
        accompany(drill, out)
        drill.wait()
    finally:
        drill.terminate()
        drill.wait()


def start(out, log):
    outer = {"AUDIT_OUTER_NETWORK": os.readlink("/proc/self/ns/net")}
    return subprocess.Popen([*COMMAND, out], stdout=log, stderr=log, env=os.environ | outer)


def load(folder):
    watched = [json.loads(line) for line in (folder / "watched.jsonl").read_text().splitlines()]
    return drill_rules.load(folder, SCENARIO) | drill_rules.group(watched, "kind")


def before_faults(r):
    """For each fault of one scheduler: its fewest boxes, and its acks for each idle renewal, in the cycle before."""
    events = [event for event in r["scenario"]["event"] if event.get("role") == "scheduler" and event["index"] != "all"]
    for fault in events + CUTS:
        target, at = (fault["region"], fault["index"]), fault["at_s"]
        rows = [row for row in r["sample"] if (row["region"], row["index"]) == target and at - ACK_CYCLE_S - 1 <= row["at_s"] < at]
        grown = {name: rows[-1][name] - rows[0][name] for name in COUNTERS}
        # A new term and a call to a box always bring an ack. A spent lease and a call bring a renewal that asks for none.
        acks = grown["acks_total"] - grown["terms_total"] - grown["boxes_called_total"]
        idle = grown["renewals_total"] - grown["leases_total"] - grown["boxes_called_total"]
        yield f"{target[0]} {target[1]} at {at} s", min(row["boxes"] for row in rows), acks / idle if idle > 0 else float("inf")


def patient(r):
    """Without patience each idle renewal is acknowledged; with it, one in four."""
    for fault, boxes, share in before_faults(r):
        if boxes < MANY_BOXES or share > 0.5:
            yield f"{fault} does not test patience: {boxes:.0f} boxes, {share:.2f} acks for each idle renewal"


def one_way(r):
    effective = {row["cut"] for row in r["healed"] if row["dropped"]}
    yield from (f"{cut} dropped nothing" for number, cut in enumerate(CUTS) if number not in effective)


def summary(r):
    return drill_rules.summary(r) | {"acks_per_idle_renewal": [round(share, 2) for *_, share in before_faults(r)]}


def ack_everything(r):
    for row in r["sample"]:
        row["acks_total"] = row["renewals_total"]


RULES = drill_rules.RULES | {patient: [ack_everything], one_way: [lambda r: r["healed"].pop()]}

if __name__ == "__main__":
    perform(Path(sys.argv[1]))
