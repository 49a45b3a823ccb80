"""What the cases about players, the gateway and the library share."""

from rig import *
import re, socket, urllib.parse

CONTROL = "control" in sys.argv[1:]
BROWSER = {"User-Agent": "Mozilla/5.0 (X11; Linux x86_64) AppleWebKit/537.36 Chrome/140.0.0.0 Safari/537.36"}
ONE_GB = {"HEARTHCAST_JAVA_OPTS": os.environ["HEARTHCAST_JAVA_OPTS"] + " -XX:MaxRAM=1g"}  # the default heap of a 1 GB box


def ladder(name, rungs, seed=None, seconds=4):
    """Writes an HLS package. `rungs` lists each rung's segment sizes, lowest first. Returns its playlist and hashes by URL."""
    folder = W / "pkg" / (seed or name)
    r = random.Random(seed or name)
    want = {}
    master = "#EXTM3U\n"
    for k, sizes in enumerate(rungs):
        (folder / f"v{k}").mkdir(parents=True)
        text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{seconds}\n#EXT-X-PLAYLIST-TYPE:VOD\n"
        for i, size in enumerate(sizes):
            body = r.randbytes(size)
            (folder / f"v{k}/s{i}.ts").write_bytes(body)
            want[f"/{name}/v{k}/s{i}.ts"] = sha(body)
            text += f"#EXTINF:{seconds}.0,\ns{i}.ts\n"
        (folder / f"v{k}/i.m3u8").write_text(text + "#EXT-X-ENDLIST\n")
        peak, mean = max(sizes) * 8 // seconds, sum(sizes) * 8 // seconds // len(sizes)
        master += f'#EXT-X-STREAM-INF:BANDWIDTH={peak},AVERAGE-BANDWIDTH={mean},CODECS="avc1.640028"\nv{k}/i.m3u8\n'
    (folder / "master.m3u8").write_text(master)
    return folder / "master.m3u8", want


def links(home, path, headers={}):
    """The URLs that a playlist leads to, as a player would resolve them."""
    status, body, _ = home.get(path, headers)
    if status != 200:
        raise RuntimeError(f"{path}: {status} {body[:100]}")
    return [urllib.parse.urljoin(path, line) for line in body.decode().splitlines() if line and line[0] != "#"]


def timed(home, path, headers={}, timeout=30):
    began = now()
    status, body, head = get(home.port + 4, path, headers, timeout)
    rec(
        "get",
        path=path,
        status=status,
        n=len(body),
        took=round(now() - began, 3),
        why=None if status in (200, 206) else body[:100].decode("latin1"),
    )
    return status, body, head, now() - began


def log_of(node):
    return (W / "logs" / f"{node.name}.log").read_text(errors="replace")


def library(source, *args, log="app", flags=(), **kw):
    """Starts a Java program on the library's jars, as docs/library.md does."""
    build = max((SRC / "target/builds").iterdir(), key=lambda p: p.stat().st_mtime)
    name = re.search(r"public (?:final )?class (\w+)", source).group(1)
    (W / f"{name}.java").write_text(source)
    return spawn(
        [
            build / "runtime/bin/java",
            f"@{build}/jvm/required.options",
            f"-Djava.io.tmpdir={W}/tmp",
            *flags,
            "-cp",
            f"{build}/library/lib/*",
            W / f"{name}.java",
            *args,
        ],
        log,
        **kw,
    )


def printed(log="app"):
    return (W / "logs" / f"{log}.log").read_text(errors="replace")


def tidy():
    """Frees the disk, and keeps the logs."""
    for p in PROCS:
        if p.poll() is None:
            p.kill()
            p.wait()
    for folder in ("pkg", "cluster", "homes"):
        shutil.rmtree(W / folder, ignore_errors=True)


def finish():
    tidy()
    done()


def slow_line(origin, mbps):
    """Holds what an origin sends to this rate, as a home's line would."""
    for command in (
        "ip link set lo mtu 1500",
        "tc qdisc add dev lo root handle 1: htb",
        f"tc class add dev lo parent 1: classid 1:10 htb rate {mbps}mbit",
    ):
        subprocess.run(command.split(), check=True)
    nft(f"table ip line {{ chain o {{ type filter hook output priority 0; tcp sport {origin.port} meta priority set 0x10010; }}; }}")
