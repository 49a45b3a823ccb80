#!/usr/bin/env python3
"""Measures one box's memory and CPU while it fills a 20 Mbps uplink and plays a 4 Mbps stream. Linux only.

Starts a whole cluster on loopback. The box enrols, copies a third of a film and sees the catalogue grow. Then it restarts
with a full cache and is measured under load, while a title is published every 5 s and all popularities change every 300 s.
Only the film has bytes: the other titles are catalogue entries, and their segments in the cache are sparse files.
play_mbps counts only what came from the network. It falls if the box has copied the rest of the film first.
"""
import argparse
import itertools
import json
import os
import random
import re
import ssl
import struct
import subprocess
import tempfile
import threading
import time
import tomllib
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

HEARTHCAST = Path(__file__).resolve().parent.parent / "hearthcast"
SEGMENTS, SEGMENT_BYTES, SEGMENT_S = 128, 2_000_000, 4
FILM_CACHE_GB = 0.1  # a third of the film, so that the box has the rest to play from the network
PATIENCE_S, WARM_UP_S = 300, 20
DOWNLOADERS = 3
PUBLISH_EVERY_S, RERANK_EVERY_S = 5, 300
FIRST_ID, TITLES_PER_CALL = 256, 1_000
LADDER_KBPS = 4000, 2000, 1000, 400

# As in Shelf.java, and the part of a cache that DiskCache and Shelf leave for shelves.
FIRST_SHELF, BUNDLE, STRIPES, RUN, SHELF_SHARE = 1 << 30, 8, 32, 16, 0.9 * 0.94

# As in Manifest.java. A box reads the head of one file of each title when it starts.
MANIFEST_BYTES, MANIFEST_HEAD = 624, struct.Struct(">4sqi")

processes = []
done = threading.Event()


def run(*args):
    subprocess.run([HEARTHCAST, *map(str, args)], check=True, stdout=subprocess.DEVNULL)


def start(*args, flags=""):
    env = {**os.environ, "HEARTHCAST_JAVA_OPTS": flags}
    quiet = subprocess.DEVNULL
    processes.append(subprocess.Popen([HEARTHCAST, *map(str, args)], env=env, stdout=subprocess.PIPE, stderr=quiet))
    return processes[-1]


def start_box(cluster, data, *args, flags=""):
    box = start("box", "--join", cluster / "join.json", "--data", data, "--gateway", "127.0.0.1:0", *args, flags=flags)
    return box, json.loads(box.stdout.readline())


def wait_for(what, holds):
    until = time.monotonic() + PATIENCE_S
    while not holds():
        if time.monotonic() > until:
            raise SystemExit(f"waited {PATIENCE_S} s in vain for {what}")
        time.sleep(1)


def start_cluster(cluster):
    run("init", "--cluster", cluster)
    for role, count in ("control", 3), ("ledger", 3), ("origin", 1), ("scheduler", 2):
        for index in range(count):
            start(role, "--cluster", cluster, "--index", index, *(["--region", "local"] if role == "scheduler" else []))
    wait_for("the servers", lambda: subprocess.run([HEARTHCAST, "status", "--cluster", cluster], capture_output=True).returncode == 0)


def publish_film(cluster, package):
    package.mkdir()
    lines = ["#EXTM3U", f"#EXT-X-TARGETDURATION:{SEGMENT_S}"]
    for number in range(SEGMENTS):
        (package / f"{number}.ts").write_bytes(os.urandom(SEGMENT_BYTES))
        lines += [f"#EXTINF:{SEGMENT_S},", f"{number}.ts"]
    (package / "index.m3u8").write_text("\n".join([*lines, "#EXT-X-ENDLIST", ""]))
    run("publish", package / "index.m3u8", "--title", "film", "--cluster", cluster)


def entry(number):
    """A title as `publish` would list it: an index, assets and four rungs, with sizes and a length of its own."""
    segments = random.randint(300, 1_050)
    tracks = [(random.randint(5_000, 30_000), 1, -1), (random.randint(700, 1_500), 4, -1)]
    for rung, kbps in enumerate(LADDER_KBPS):
        lower = len(tracks) + 1 if rung + 1 < len(LADDER_KBPS) else -1
        tracks.append((round(kbps * SEGMENT_S * 125 * random.uniform(0.8, 1.1)), segments, lower))
    return {
        "id": number,
        "name": f"series-{random.getrandbits(64):016x}",
        "tracks": [
            {"kbps": size // 500, "segmentBytes": size, "segmentMs": 4_000, "segments": count, "lower": lower}
            for size, count, lower in tracks
        ],
        "live": False,
        "popularity": 0,
        "announcedViewers": 0,
    }


def load(cluster, titles):
    """Lists the titles, each with a new popularity, through whichever control replica leads."""
    tls = ssl.create_default_context(cafile=cluster / "keys/authority.pem")
    tls.check_hostname = False
    tls.verify_flags &= ~ssl.VERIFY_X509_STRICT
    headers = {"Authorization": "Bearer " + (cluster / "keys/admin.token").read_text().strip()}
    controls = tomllib.loads((cluster / "cluster.toml").read_text())["control"]
    for at in range(0, len(titles), TITLES_PER_CALL):
        batch = [{**title, "popularity": random.random() / 1e5} for title in titles[at : at + TITLES_PER_CALL]]
        body = json.dumps({"type": "Load", "titles": batch}).encode()
        for control in controls:
            url = f"https://{control['host']}:{control['admin_port']}/control/command?request={random.getrandbits(62)}"
            try:
                urllib.request.urlopen(urllib.request.Request(url, body, headers), context=tls).close()
                break
            except urllib.error.HTTPError:
                if control is controls[-1]:
                    raise


def crc32c(data):
    crc = 0xFFFFFFFF
    for byte in data:
        crc ^= byte
        for _ in range(8):
            crc = crc >> 1 ^ (0x82F63B78 if crc & 1 else 0)
    return crc ^ 0xFFFFFFFF


def stuff(cache, titles, room_bytes):
    """Adds whole shelves of the titles, at random, to a stopped box's cache until one does not fit."""
    listed = (cache / "shelves").read_bytes()[:-4]
    bundles = [titles[at : at + BUNDLE] for at in range(0, len(titles), BUNDLE)]
    for bundle, stripe in random.sample(list(itertools.product(bundles, range(STRIPES))), len(bundles) * STRIPES):
        files = {
            (title["id"], number, sequence): track["segmentBytes"] + MANIFEST_BYTES
            for title in bundle
            for number, track in enumerate(title["tracks"])
            for sequence in range(track["segments"])
            if sequence // RUN % STRIPES == stripe
        }
        room_bytes -= sum(files.values())
        if room_bytes < 0:
            break
        for (title, number, sequence), size in files.items():
            path = cache / f"segments/{title}/{number}/{sequence}"
            path.parent.mkdir(parents=True, exist_ok=True)
            with path.open("wb") as file:
                file.write(MANIFEST_HEAD.pack(b"HCM\1", title << 40 | number << 32 | sequence, size - MANIFEST_BYTES))
                file.truncate(size)
        listed += struct.pack(">ii", FIRST_SHELF + bundle[0]["id"] // BUNDLE * STRIPES + stripe, -1)
    (cache / "shelves").write_bytes(listed + struct.pack(">I", crc32c(listed)))


def repeat(every_s, step):
    for turn in itertools.count():
        began = time.monotonic()
        step(turn)
        if done.wait(max(0, began + every_s - time.monotonic())):
            return


def fetch_all(gateway, numbers, every_s, from_network):
    def fetch(turn):
        with urllib.request.urlopen(f"{gateway}/film/{numbers[turn % len(numbers)]}.ts", timeout=30) as response:
            size = len(response.read())
            from_network.append(0 if response.headers["Hearthcast-Source"] == "cache" else size)

    repeat(every_s, fetch)


def metric(info, name):
    return float(re.search(rf"^hearthcast_{name} (\S+)", urllib.request.urlopen(info["metrics"]).read().decode(), re.M)[1])


def sample(box, info, played):
    ticks = sum(map(int, Path(f"/proc/{box.pid}/stat").read_text().split()[13:15]))
    return time.monotonic(), metric(info, "box_uploaded_bytes_total"), sum(played), ticks / os.sysconf("SC_CLK_TCK")


def megabytes(box, field):
    return round(int(re.search(rf"{field}:\s+(\d+)", Path(f"/proc/{box.pid}/status").read_text())[1]) * 1024e-6, 1)


def measure(folder, asked):
    cluster, data = folder / "cluster", folder / "box"
    start_cluster(cluster)
    publish_film(cluster, folder / "package")
    box, info = start_box(cluster, data, "--metrics", "127.0.0.1:0", "--cache-gb", FILM_CACHE_GB, flags=asked.flags)
    _, viewer = start_box(cluster, folder / "viewer", "--slots", 0)
    wait_for("the box to copy its part of the film", lambda: metric(info, "box_cache_bytes") > 0.6 * FILM_CACHE_GB * 1e9)
    titles = [entry(FIRST_ID + number) for number in range(asked.titles)]
    load(cluster, titles)
    time.sleep(PUBLISH_EVERY_S)
    first_peak_mb = megabytes(box, "VmHWM")
    box.terminate()
    box.wait()

    held = sorted(int(file.name) for file in data.glob("cache/segments/0/2/[0-9]*"))
    cache_gb = asked.cache_gb if titles else FILM_CACHE_GB
    stuff(data / "cache", titles, (cache_gb - FILM_CACHE_GB) * 1e9 * SHELF_SHARE)
    began = time.monotonic()
    box, info = start_box(cluster, data, "--metrics", "127.0.0.1:0", "--cache-gb", cache_gb, flags=asked.flags)
    restart_s = time.monotonic() - began

    if metric(info, "box_cache_bytes") < 0.6 * cache_gb * 1e9:
        raise SystemExit("the box did not keep the cache that it was given")

    played = []
    with ThreadPoolExecutor(DOWNLOADERS + 3) as pool:
        jobs = [(fetch_all, viewer["gateway"], held[part::DOWNLOADERS], 1, []) for part in range(DOWNLOADERS)]
        jobs.append((fetch_all, info["gateway"], sorted(set(range(SEGMENTS)) - set(held)), SEGMENT_S, played))
        if titles:
            jobs.append((repeat, PUBLISH_EVERY_S, lambda turn: load(cluster, [entry(FIRST_ID + len(titles) + turn)])))
            jobs.append((repeat, RERANK_EVERY_S, lambda _: load(cluster, titles)))
        running = [pool.submit(*job) for job in jobs]
        try:
            time.sleep(WARM_UP_S)
            before = sample(box, info, played)
            time.sleep(asked.seconds)
            seconds, sent, watched, cpu = (end - begin for begin, end in zip(before, sample(box, info, played)))
        finally:
            done.set()
        for job in running:
            job.result()
    return {
        "upload_mbps": round(sent * 8e-6 / seconds, 2),
        "play_mbps": round(watched * 8e-6 / seconds, 2),
        "cores": round(cpu / seconds, 3),
        "cache_gb": round(metric(info, "box_cache_bytes") / 1e9, 1),
        "cache_segments": round(metric(info, "box_cache_segments")),
        "restart_s": round(restart_s, 1),
        "first_peak_resident_mb": first_peak_mb,
        "peak_resident_mb": megabytes(box, "VmHWM"),
    }


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--titles", type=int, default=20_000, help="besides the film; default %(default)s")
    parser.add_argument("--cache-gb", type=float, default=48, help="default %(default)s")
    parser.add_argument("--seconds", type=int, default=120, help="how long to measure; default %(default)s")
    parser.add_argument("--flags", default="", help="more JVM flags for the measured box, as --flags='-X...'")
    with tempfile.TemporaryDirectory(prefix="box-footprint-") as scratch:
        try:
            print(json.dumps(measure(Path(scratch), parser.parse_args())))
        finally:
            for process in processes:
                process.kill()
                process.wait()
