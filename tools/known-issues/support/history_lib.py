"""What the history scripts share: a cluster of several regions, ladders whose bytes name themselves, cuts, and a viewer library driver."""

from rig import *
import socket, struct, multiprocessing

KBYTES = {"lo": 12, "mid": 35, "hi": 100}
RUNGS = list(KBYTES)


def regions_cluster(regions=("east", "west"), schedulers=2, origins=2, cap=40, start=True):
    """Returns the controls, ledger replicas, origins, and each region's schedulers."""

    def entry(table, p, raft=False):
        return f"[[{table}]]\nport = {p}\nadmin_port = {p + 1}\nmetrics_port = {p + 2}\n" + (f"raft_port = {p + 3}\n" if raft else "")

    text = f"[central]\ncap_mbps = {cap}\n" + "".join(
        entry("control", 7000 + 10 * i, True) + entry("ledger", 7100 + 10 * i, True) for i in range(3)
    )
    text += "".join(entry("origin", 7200 + 10 * i) for i in range(origins))
    sch = {}
    for r, name in enumerate(regions):
        text += f'[[region]]\nname = "{name}"\n'
        sch[name] = []
        for i in range(schedulers):
            port, data = 7300 + 100 * r + 10 * i, C / "data" / f"scheduler-{name}-{i}"
            text += entry("region.scheduler", port)
            sch[name].append(Node(data.name, ["scheduler", "--cluster", C, "--index", i, "--data", data, "--region", name], port, data))
    (W / "c.toml").write_text(text)
    hc("init", "--config", W / "c.toml", quiet=True, must=True)
    ctl, led, org = ([server(role, i) for i in range(n)] for role, n in (("control", 3), ("ledger", 3), ("origin", origins)))
    if start:
        up(*[n.start() for n in ctl + led + org + sum(sch.values(), [])])
        say("cluster is up")
    return ctl, led, org, sch


def content(name, version, rung, number, scale=1):
    r = random.Random(f"{name}/{version}/{rung}/{number}")
    return b"\x47\x00\x00\x10" + r.randbytes(int(KBYTES[rung] * 1000 * scale * r.uniform(0.8, 1.2)))


def master(scale=1, seconds=2):
    return "#EXTM3U\n" + "".join(
        f'#EXT-X-STREAM-INF:BANDWIDTH={int(KBYTES[r] * 9600 * scale / seconds)},CODECS="avc1.64001f"\n{r}/i.m3u8\n' for r in RUNGS
    )


def ladder(name, version, n, scale=1, seconds=2):
    """Writes a package of three rungs, and records every segment's hash."""
    d = W / "pkg" / f"{name}-{version}"
    if not d.exists():
        for rung in RUNGS:
            (d / rung).mkdir(parents=True)
            for i in range(n):
                b = content(name, version, rung, i, scale)
                (d / rung / f"s{i}.ts").write_bytes(b)
                rec("made", sha=sha(b), name=name, version=version, rung=rung, seq=i, n=len(b))
            (d / rung / "i.m3u8").write_text(
                f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{seconds}\n#EXT-X-PLAYLIST-TYPE:VOD\n"
                + "".join(f"#EXTINF:{seconds}.0,\ns{i}.ts\n" for i in range(n))
                + "#EXT-X-ENDLIST\n"
            )
        (d / "master.m3u8").write_text(master(scale, seconds))
    return d / "master.m3u8"


def encoder(name, scale=1):
    """Starts a live ladder of 2 s segments, and returns its top playlist."""
    d = W / "pkg" / name
    for rung in RUNGS:
        (d / rung).mkdir(parents=True)

    def run():
        began = now()
        for i in range(3000):
            first = max(0, i - 7)
            for rung in RUNGS:
                b = content(name, 0, rung, i, scale)
                (d / rung / f"s{i}.ts").write_bytes(b)
                rec("made", sha=sha(b), name=name, version=0, rung=rung, seq=i, n=len(b))
                (d / rung / "t").write_text(
                    f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
                    + "".join(f"#EXTINF:2.0,\ns{k}.ts\n" for k in range(first, i + 1))
                )
                os.rename(d / rung / "t", d / rung / "i.m3u8")
                (d / rung / f"s{i - 60}.ts").unlink(missing_ok=True)
            time.sleep(max(0, began + 2 * (i + 1) - now()))

    (d / "master.m3u8").write_text(master(scale))
    threading.Thread(target=run, daemon=True).start()
    time.sleep(0.5)
    return d / "master.m3u8"


def ports_of(node):
    """The ports at which others reach the node. Its metrics port and its gateway stay open to the test."""
    if node.port:
        return [node.port, node.port + 1, node.port + 3]
    listing = subprocess.run(["ss", "-Huanp"], capture_output=True, text=True).stdout
    return [int(l.split()[3].rsplit(":", 1)[1]) for l in listing.splitlines() if f"pid={node.p.pid}," in l] or [1]


_cuts = iter(range(10**6))


def drop(*rules):
    """Drops packets on arrival, so that the sender sees no error. A packet's mark is its sender's gid. Returns the cure."""
    table = f"cut{next(_cuts)}"
    marks = ", ".join(f"{gid} : {gid}" for gid in range(40001, 40001 + Node.n))
    nft(
        f"table inet {table} {{ chain o {{ type filter hook output priority 0; meta mark set meta skgid map {{ {marks} }}; }};"
        f" chain i {{ type filter hook input priority 0; {'; '.join(r + ' drop' for r in rules)}; }}; }}"
    )
    return lambda: nft(f"delete table inet {table}")


braces = lambda items: "{ " + ", ".join(map(str, items)) + " }"
sent_by = lambda nodes: f"meta mark {braces(n.gid for n in nodes)} th sport != {braces(p for n in nodes for p in (n.port + 2, n.port + 4))}"
sent_to = lambda nodes: f"th dport {braces(p for n in nodes for p in ports_of(n))}"
BUILD = max((SRC / "target" / "builds").iterdir(), key=lambda d: d.stat().st_mtime)


def java(source, name):
    """Compiles a program against the viewer library, and returns the command that runs it."""
    d = W / "java"
    d.mkdir(exist_ok=True)
    (d / f"{name}.java").write_text(source)
    subprocess.run([BUILD / "runtime/bin/javac", "-cp", f"{BUILD}/library/lib/*", "-d", d, d / f"{name}.java"], check=True)
    return [
        BUILD / "runtime/bin/java",
        f"@{BUILD}/jvm/required.options",
        "-XX:+UseSerialGC",
        "-Xmx400m",
        "-Xmn16m",
        f"-Djava.io.tmpdir={W}/tmp",
        "-cp",
        f"{BUILD}/library/lib/*:{d}",
        name,
    ]


def application(name, command, *args):
    """A node for a program that uses the library."""
    n = Node(name, [*command[1:], *args], 0, W / "homes" / name)
    n.exe = command[0]
    n.healthy = lambda: True
    return n
