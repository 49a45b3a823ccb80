"""What the record scripts share: a cluster in sites, real MPEG-TS ladders whose bytes name themselves, cuts, players, and library programs."""
import sys
from pathlib import Path
sys.dont_write_bytecode = True
from rig import *
import datetime, re
from urllib.parse import urljoin

BUILD = max((SRC / "target" / "builds").iterdir(), key=lambda d: d.stat().st_mtime)
EXE = str(BUILD / "bin" / "hearthcast")
KBYTES = {"lo": 14, "mid": 36, "hi": 100}
RUNGS = list(KBYTES)
SITES = "ABC"


def quick(node):
    node.exe = EXE
    return node


def thread(f, *args):
    def run():
        try: f(*args)
        except Exception as e: sys.excepthook(type(e), e, e.__traceback__)
    t = threading.Thread(target=run, daemon=True); t.start(); return t


def sites_cluster(origins="ABCAB", regions={"east": "AB", "west": "BC"}, cap=40, start=True, groups=1):
    """Each letter is a server's site. Returns the controls, ledger replicas, origins, and each region's schedulers."""
    def entry(table, node, site, raft=False):
        node.site, p = site, quick(node).port
        return f'[[{table}]]\nsite = "{site}"\nport = {p}\nadmin_port = {p + 1}\nmetrics_port = {p + 2}\n' + (f"raft_port = {p + 3}\n" if raft else "")
    ctl, led, org = ([server(role, i) for i in range(n)] for role, n in (("control", 3), ("ledger", 3 * groups), ("origin", len(origins))))
    text = f"[central]\ncap_mbps = {cap}\n" + "".join(entry("control", c, s, True) for c, s in zip(ctl, SITES))
    text += "".join(entry("ledger", l, s, True) for l, s in zip(led, SITES * groups))
    text += "".join(entry("origin", o, s) for o, s in zip(org, origins))
    sch = {}
    for r, (name, sites) in enumerate(regions.items()):
        text += f'[[region]]\nname = "{name}"\n'
        sch[name] = []
        for i, site in enumerate(sites):
            data = C / "data" / f"scheduler-{name}-{i}"
            sch[name].append(Node(data.name, ["scheduler", "--cluster", C, "--index", i, "--data", data, "--region", name], 7300 + 100 * r + 10 * i, data))
            text += entry("region.scheduler", sch[name][-1], site)
    (W / "c.toml").write_text(text)
    hc("init", "--config", W / "c.toml", quiet=True, must=True, exe=EXE)
    if start:
        for n in [n.start() for n in ctl + led + org + sum(sch.values(), [])]: wait(n.name + " healthy", n.healthy, 180)
        say("cluster is up; load", round(os.getloadavg()[0]))
    return ctl, led, org, sch


def home(name, *options): return quick(box(name, *options))
def publisher(name, playlist, title, *options): return quick(Node(name, ["publish", playlist, "--title", title, *options, "--cluster", C], 0, None))


def templates(n):
    """Has ffmpeg make n segments of 2 s on each rung, of H.264 and AAC that may be mixed."""
    d = W / "template"
    for rung, size in zip(RUNGS, ("64x36", "96x54", "128x72")):
        (d / rung).mkdir(parents=True)
        subprocess.run(f"ffmpeg -v error -f lavfi -i color=c=blue:s={size}:r=2 -f lavfi -i anullsrc=r=8000:cl=mono -t {2 * n} -threads 1 -c:v libx264 -preset ultrafast -g 4 -bf 0 -sc_threshold 0"
                       f" -c:a aac -b:a 8k -f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename {d / rung}/s%d.ts {d / rung}/i.m3u8".split(), check=True)


def content(name, version, rung, number, scale=1):
    """ffmpeg's segment, filled up with null packets that no other segment has."""
    r = random.Random(f"{name}/{version}/{rung}/{number}")
    b = (W / "template" / rung / f"s{number}.ts").read_bytes()
    b += b"".join(b"\x47\x1f\xff\x10" + r.randbytes(184) for _ in range(max(1, (int(KBYTES[rung] * 1000 * scale * r.uniform(.8, 1.2)) - len(b)) // 188)))
    rec("made", sha=sha(b), name=name, version=version, rung=rung, seq=number, n=len(b))
    return b


def master(scale=1):
    return "#EXTM3U\n" + "".join(f'#EXT-X-STREAM-INF:BANDWIDTH={int(KBYTES[r] * 4800 * scale)},CODECS="avc1.42c00a,mp4a.40.2"\n{r}/i.m3u8\n' for r in RUNGS)


def ladder(name, version, n, scale=1, one_file=False):
    """Writes a package of three rungs, and returns its top playlist."""
    d = W / "pkg" / f"{name}-{version}"
    if not d.exists():
        for rung in RUNGS:
            (d / rung).mkdir(parents=True)
            text, whole = "#EXTM3U\n#EXT-X-VERSION:4\n#EXT-X-TARGETDURATION:2\n#EXT-X-PLAYLIST-TYPE:VOD\n", b""
            for i in range(n):
                b = content(name, version, rung, i, scale)
                if one_file: text += f"#EXTINF:2.0,\n#EXT-X-BYTERANGE:{len(b)}@{len(whole)}\nall.ts\n"; whole += b
                else: text += f"#EXTINF:2.0,\ns{i}.ts\n"; (d / rung / f"s{i}.ts").write_bytes(b)
            if one_file: (d / rung / "all.ts").write_bytes(whole)
            (d / rung / "i.m3u8").write_text(text + "#EXT-X-ENDLIST\n")
        (d / "master.m3u8").write_text(master(scale))
    return d / "master.m3u8"


class Encoder:
    """A live ladder of 2 s segments, with dates. `past` segments are there when it starts."""
    def __init__(s, name, version=0, window=8, past=0, scale=1):
        s.name, s.version, s.window, s.scale, s.on, s.newest = name, version, window, scale, True, -1
        s.dir = W / "pkg" / f"{name}-{version}"; s.top = s.dir / "master.m3u8"; s.began = time.time() - 2 * past
        for rung in RUNGS: (s.dir / rung).mkdir(parents=True)
        s.top.write_text(master(scale))
        for _ in range(past + 1): s.step()
        s.thread = thread(s.run)
    def step(s):
        for rung in RUNGS: (s.dir / rung / f"s{s.newest + 1}.ts").write_bytes(content(s.name, s.version, rung, s.newest + 1, s.scale))
        s.newest += 1; s.list(); rec("encoded", name=s.name, version=s.version, seq=s.newest)
    def list(s, tail=""):
        first = max(0, s.newest - s.window + 1)
        date = lambda k: datetime.datetime.fromtimestamp(s.began + 2 * (k - 1), datetime.timezone.utc).isoformat(timespec="milliseconds")
        for rung in RUNGS:
            (s.dir / rung / "t").write_text(f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
                                            + "".join(f"#EXT-X-PROGRAM-DATE-TIME:{date(k)}\n#EXTINF:2.0,\ns{k}.ts\n" for k in range(first, s.newest + 1)) + tail)
            os.rename(s.dir / rung / "t", s.dir / rung / "i.m3u8")
    def run(s):
        while True:
            time.sleep(max(0, s.began + 2 * (s.newest + 1) - time.time()))
            if not s.on: return
            s.step()
    def stop(s, end=True):
        s.on = False; s.thread.join()
        if end: s.list("#EXT-X-ENDLIST\n")


def playlist(text):
    """A media playlist's first number, and for each segment its URI, its count of discontinuities, and whether it is a gap."""
    number = lambda tag: int((re.findall(f"#EXT-X-{tag}:(\\d+)", text) or [0])[0])
    items, breaks, gap = [], number("DISCONTINUITY-SEQUENCE"), False
    for line in text.split():
        if line == "#EXT-X-DISCONTINUITY": breaks += 1
        elif line == "#EXT-X-GAP": gap = True
        elif line[0] != "#": items.append((line, breaks, gap)); gap = False
    return number("MEDIA-SEQUENCE"), items


uris = lambda url, body: [urljoin(url, l) for l in body.decode().split() if l[0] != "#"]


def ask(node, who, agent, url, span=None, judge=None, **notes):
    """One request to a gateway. Follows its 307s, and records each round. Returns the status, the body and the last URL."""
    for _ in range(12):
        began, c = now(), http.client.HTTPConnection("127.0.0.1", node.port + 4, timeout=60)
        status, body, headers, head, begun = 0, b"", {}, None, 0
        try:
            c.request("GET", url, headers={"User-Agent": agent, **({"Range": f"bytes={span[0]}-{span[1]}"} if span else {})}); r = c.getresponse(); head = now() - began
            headers = {k.lower(): v for k, v in r.getheaders()}; begun = r.status; body = r.read(); status = r.status
        except (OSError, http.client.HTTPException) as e: body = repr(e).encode()
        c.close()
        more = dict(notes)
        if status in (200, 206) and ".ts" in url: more.update(sha=sha(body), **(judge(body) if judge else {}))
        elif status == 200 and b"#EXTINF" in body and who in ("live", "over"):
            first, items = playlist(body.decode())
            more.update(first=first, items=[[u.split("?")[0], d, int(g)] for u, d, g in items], ended=b"ENDLIST" in body, edition=(re.findall(r"hearthcast-edition=(\d+)", items[-1][0]) or [None])[0])
        elif status != 200: more.update(text=body[:200].decode("latin1"))
        rec("get", node=node.name, who=who, agent=agent, url=url, span=span, t=began, head=head, status=status, begun=begun, n=len(body), source=headers.get("hearthcast-source"),
            retry=headers.get("retry-after"), content_range=headers.get("content-range"), **more)
        if status != 307: return status, body, url
        url = urljoin(url, headers["location"])
    return 0, b"", url


def ports_of(node):
    """The ports at which others reach the node. Its metrics port and its gateway stay open to the test."""
    if node.port: return [node.port, node.port + 1, node.port + 3]
    listing = subprocess.run(["ss", "-Huanp"], capture_output=True, text=True).stdout
    return [int(l.split()[3].rsplit(":", 1)[1]) for l in listing.splitlines() if node.p and f"pid={node.p.pid}," in l] or [1]


def wire():
    """Makes loopback like Ethernet, and marks each packet with its sender's gid and each TCP connection with its opener's."""
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    marks = ", ".join(f"{gid} : {gid}" for gid in range(40001, 40200))
    nft(f"table inet marks {{ chain o {{ type filter hook output priority 0; meta mark set meta skgid map {{ {marks} }}; tcp flags & (syn | ack) == syn ct mark set meta mark; }}; }}")


_cuts = iter(range(10 ** 6))
braces = lambda items: "{ " + ", ".join(map(str, items)) + " }"


def towards(senders, receivers):
    """Rules that match what the one lot sends to the other."""
    by = f"meta mark {braces(n.gid for n in senders)}"
    return [f"{by} th dport {braces({p for n in receivers for p in ports_of(n)})}", f"{by} meta l4proto tcp ct direction reply ct mark {braces(n.gid for n in receivers)}"]


def drop(rules, percent=100):
    """Drops packets on arrival, so that the sender sees no error. Returns the cure."""
    table, chance = f"cut{next(_cuts)}", f" numgen random mod 100 < {percent}" * (percent < 100)
    nft(f"table inet {table} {{ chain i {{ type filter hook input priority 0; {'; '.join(r + chance + ' drop' for r in rules)}; }}; }}")
    return lambda: nft(f"delete table inet {table}")


def sever(these, those, percent=100): return drop(towards(these, those) + towards(those, these), percent)


def java(source, name):
    """Compiles a program against the viewer library, and returns the command that runs it."""
    d = W / "java"; d.mkdir(exist_ok=True)
    (d / f"{name}.java").write_text(source)
    subprocess.run([BUILD / "runtime/bin/javac", "-cp", f"{BUILD}/library/lib/*", "-d", d, d / f"{name}.java"], check=True)
    return [BUILD / "runtime/bin/java", f"@{BUILD}/jvm/required.options", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx600m", "-Xmn16m", f"-Djava.io.tmpdir={W}/tmp",
            "-cp", f"{BUILD}/library/lib/*:{d}", name]


def application(name, command, *args):
    """A node for a program that uses the library."""
    n = Node(name, [*command[1:], *args], 0, W / "homes" / name)
    n.exe = command[0]
    n.healthy = lambda: True
    return n


def capture():
    """Starts tcpdump on all datagrams, and on what origins, schedulers and control send to homes by TCP. Returns what stops it and counts its drops."""
    central = " or ".join(f"tcp src port {p}" for p in [7000, 7010, 7020, *range(7200, 7300, 10), *range(7300, 7500, 10)])
    dumps = [spawn(["tcpdump", "-i", "lo", "-n", "-Z", "root", "-B", 200_000, "-s", size, "-w", W / f"{name}.pcap", rule], f"tcpdump-{name}")
             for name, size, rule in (("wire", 200, f"ip and (udp or {central})"), ("ledger", 1400, "udp portrange 7100-7199"))]
    time.sleep(1)
    def stop():
        time.sleep(2)
        for d in dumps: d.terminate(); d.wait()
        return sum(int(n) for f in (W / "logs").glob("tcpdump-*") for n in re.findall(r"(\d+) packets? dropped by kernel", f.read_text()))
    return stop


def key_of(node):
    """A test box's id and key, with which the record's reader opens its holders' proofs."""
    credentials = json.loads((node.data / "identity.json").read_text())["credentials"]
    return credentials["id"], credentials["key"]
