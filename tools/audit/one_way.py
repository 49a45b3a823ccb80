"""A drill on large shards, to which it adds the one-way cuts that a scenario cannot express.

As a program it runs the drill into the folder given, and has to be alone in a new network namespace.
"""
import json
import subprocess
import sys
import time
import tomllib
from pathlib import Path

import drill_rules
import namespace
from cluster import LAUNCHER
from namespace import nft

SCENARIO = Path(__file__).resolve().with_name("one_way.toml")

# The message type is the UDP packet's 22nd byte (docs/protocols.md); wire.xml numbers Beat 43 and Ack 44.
LOSSES = {
    "all it sends": "udp sport {port}",
    "all it is sent": "udp dport {port}",
    "its acks": "udp sport {port} @th,168,8 44",
    "its beats": "udp dport {port} @th,168,8 43",
}
CUTS = [
    {"at_s": 35, "for_s": 50, "region": "west", "index": 0, "loses": "all it sends"},
    {"at_s": 105, "for_s": 50, "region": "north", "index": 1, "loses": "all it is sent"},
    {"at_s": 170, "for_s": 45, "region": "north", "index": 2, "loses": "its acks"},
    {"at_s": 170, "for_s": 45, "region": "east", "index": 2, "loses": "its beats"},
]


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
    """Applies the cuts, and writes what each dropped to watched.jsonl."""
    if (zero := await_zero(drill, out / "drill")) is None:
        return
    regions = tomllib.loads((out / "drill/cluster/cluster.toml").read_text())["region"]
    schedulers = {(region["name"], n): entry for region in regions for n, entry in enumerate(region["scheduler"])}
    with open(out / "watched.jsonl", "w", buffering=1) as file:
        for second in range(tomllib.loads(SCENARIO.read_text())["duration_s"]):
            time.sleep(max(0, zero + second - time.monotonic()))
            for number, cut in enumerate(CUTS):
                if second == cut["at_s"]:
                    cut_off(number, schedulers[cut["region"], cut["index"]]["port"])
                elif second == cut["at_s"] + cut["for_s"]:
                    print(json.dumps({"kind": "healed", "cut": number, "dropped": heal(number)}), file=file)


def perform(out, options):
    drill = subprocess.Popen([LAUNCHER, "drill", SCENARIO, "--out", out, *options])
    try:
        accompany(drill, out)
        drill.wait()
    finally:
        drill.terminate()
        drill.wait()


def load(folder):
    watched = [json.loads(line) for line in (folder / "watched.jsonl").read_text().splitlines()]
    return drill_rules.load(folder, SCENARIO) | drill_rules.group(watched, "kind")


def one_way(r):
    effective = {row["cut"] for row in r["healed"] if row["dropped"]}
    yield from (f"{cut} dropped nothing" for number, cut in enumerate(CUTS) if number not in effective)


summary = drill_rules.summary
RULES = drill_rules.RULES | {one_way: [lambda r: r["healed"].pop()]}

if __name__ == "__main__":
    namespace.enter()
    perform(Path(sys.argv[1]), sys.argv[2:])
