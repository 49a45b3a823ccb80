"""What the scenario is built from: a cluster in sites, real MPEG-TS ladders whose bytes name themselves, encoders, requests, cuts and the capture."""
from rig import *
import contextlib, datetime, re
from urllib.parse import urljoin

BUILD = max((SRC / "target" / "builds").iterdir(), key=lambda d: d.stat().st_mtime)
EXE = str(BUILD / "bin" / "hearthcast")
# Each process would size its heap by the whole machine, and spend much of a short run compiling.
os.environ["HEARTHCAST_JAVA_OPTS"] += " -XX:MaxRAM=1g -XX:TieredStopAtLevel=1 -XX:-UseTransparentHugePages"
KBYTES = {"lo": 14, "mid": 36, "hi": 100}
RUNGS = list(KBYTES)
SITES = "ABC"
PARTS = 4
TEMPLATES, TEMPLATE_SEGMENTS = SRC / "target/record/templates", 2000


def quick(node):
    node.exe = EXE
    return node


def thread(f, *args):
    def run():
        try: f(*args)
        except Exception as e: sys.excepthook(type(e), e, e.__traceback__)  # which ends the run
    t = threading.Thread(target=run, daemon=True); t.start(); return t


def sites_cluster(origins="ABCAB", regions={"east": "AB", "west": "BC"}, cap=40, groups=1):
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
    for n in [n.start() for n in ctl + led + org + sum(sch.values(), [])]: wait(n.name + " healthy", n.healthy, 180)
    say("cluster is up; load", round(os.getloadavg()[0]))
    return ctl, led, org, sch


def home(name, *options): return quick(box(name, *options))
def publisher(name, playlist, title, *options): return quick(Node(name, ["publish", playlist, "--title", title, *options, "--cluster", C], 0, None))


def templates():
    """Has ffmpeg make segments of 2 s on each rung, of H.264 and AAC that may be mixed. They are kept for later runs."""
    d, n = W / "template", TEMPLATE_SEGMENTS
    if TEMPLATES.exists(): return
    for rung, size in zip(RUNGS, ("64x36", "96x54", "128x72")):
        (d / rung).mkdir(parents=True)
        subprocess.run(f"ffmpeg -v error -f lavfi -i color=c=blue:s={size}:r=2 -f lavfi -i anullsrc=r=8000:cl=mono -t {2 * n} -threads 1 -c:v libx264 -preset ultrafast -g 4 -bf 0 -sc_threshold 0"
                       f" -c:a aac -b:a 8k -f hls -hls_time 2 -hls_list_size 0 -hls_segment_filename {d / rung}/s%d.ts {d / rung}/i.m3u8".split(), check=True)
    with contextlib.suppress(OSError): d.rename(TEMPLATES)  # another run may have been first


def content(name, version, rung, number, scale=1):
    """ffmpeg's segment, filled up with null packets that no other segment has."""
    r = random.Random(f"{name}/{version}/{rung}/{number}")
    b = (TEMPLATES / rung / f"s{number}.ts").read_bytes()
    b += b"".join(b"\x47\x1f\xff\x10" + r.randbytes(184) for _ in range(max(1, (int(KBYTES[rung] * 1000 * scale * r.uniform(.8, 1.2)) - len(b)) // 188)))
    rec("made", sha=sha(b), name=name, version=version, rung=rung, seq=number, n=len(b))
    return b


def master(scale=1, rungs=RUNGS):
    return "#EXTM3U\n" + "".join(f'#EXT-X-STREAM-INF:BANDWIDTH={int(KBYTES[r] * 4800 * scale)},CODECS="avc1.42c00a,mp4a.40.2"\n{r}/i.m3u8\n' for r in rungs)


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
    """A live ladder of 2 s segments, with dates. `past` segments are there when it starts. With no window it is an event, whose long lines soon fill a page."""
    def __init__(s, name, version=0, window=8, past=0, scale=1, rungs=RUNGS):
        s.name, s.version, s.window, s.scale, s.rungs, s.on, s.newest = name, version, window, scale, rungs, True, -1
        s.dir = W / "pkg" / f"{name}-{version}"; s.top = s.dir / "master.m3u8"; s.began = time.time() - 2 * past
        for rung in rungs: (s.dir / rung).mkdir(parents=True)
        s.top.write_text(master(scale, rungs))
        s.listing = False
        while s.newest < past: s.step()
        s.listing = True; s.list()
        s.thread = thread(s.run)
    def step(s):
        for rung in s.rungs: (s.dir / rung / f"s{s.newest + 1}.ts").write_bytes(content(s.name, s.version, rung, s.newest + 1, s.scale))
        s.newest += 1; s.list(); rec("encoded", name=s.name, version=s.version, seq=s.newest)
    def list(s, tail="", head="", before=lambda k: ""):
        if not s.listing: return
        first, head = (max(0, s.newest - s.window + 1), head) if s.window else (0, "#EXT-X-PLAYLIST-TYPE:EVENT\n")
        date = lambda k: datetime.datetime.fromtimestamp(s.began + 2 * (k - 1), datetime.timezone.utc).isoformat(timespec="milliseconds")
        text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n{head}#EXT-X-MEDIA-SEQUENCE:{first}\n"
        text += "".join(f"#EXT-X-PROGRAM-DATE-TIME:{date(k)}\n{before(k)}#EXTINF:2.0,{'' if s.window else 'x' * 200}\ns{k}.ts\n" for k in range(first, s.newest + 1)) + tail
        for rung in s.rungs:
            (s.dir / rung / "t").write_text(text)
            os.rename(s.dir / rung / "t", s.dir / rung / "i.m3u8")
    def due(s): return s.began + 2 * (s.newest + 1)
    def run(s):
        while True:
            time.sleep(max(0, s.due() - time.time()))
            if not s.on: return
            s.step()
    def stop(s, end=True):
        s.on = False; s.thread.join()
        if end: s.list("#EXT-X-ENDLIST\n")


class PartedEncoder(Encoder):
    """The same as low-latency HLS: each segment is first written as four parts of 0.5 s."""
    place = 0
    def step(s):
        seq = s.newest + 1
        if s.place == 0: s.growing = {rung: content(s.name, s.version, rung, seq, s.scale) for rung in RUNGS}
        for rung, b in s.growing.items():
            cut = lambda place: len(b) // 188 * place // PARTS * 188
            (s.dir / rung / f"s{seq}.{s.place}.ts").write_bytes(part := b[cut(s.place):cut(s.place + 1)])
            rec("part", sha=sha(part), rung=rung, seq=seq, place=s.place)
            if s.place == PARTS - 1:
                (s.dir / rung / f"s{seq}.ts").write_bytes(b)
                for place in range(s.place): rec("part", sha=sha(b[cut(place):]), rung=rung, seq=seq, place=place, rest=True)
        s.newest, s.place = divmod(seq * PARTS + s.place + 1 - PARTS, PARTS)
        s.list()
    def list(s, tail=""):
        listed = lambda k, n: "".join(f'#EXT-X-PART:DURATION=0.5,URI="s{k}.{p}.ts"' + ",INDEPENDENT=YES" * (p == 0) + "\n" for p in range(n))
        super().list(listed(s.newest + 1, s.place), "#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.5\n#EXT-X-PART-INF:PART-TARGET=0.5\n", lambda k: listed(k, PARTS * (k > s.newest - 3)))
    def due(s): return s.began + 2 * s.newest + 2 * (s.place + 1) / PARTS


def playlist(text):
    """A media playlist's first number, and for each segment its URI, its count of discontinuities, and whether it is a gap."""
    number = lambda tag: int((re.findall(f"#EXT-X-{tag}:(\\d+)", text) or [0])[0])
    items, breaks, gap = [], number("DISCONTINUITY-SEQUENCE"), False
    for line in text.split():
        if line == "#EXT-X-DISCONTINUITY": breaks += 1
        elif line == "#EXT-X-GAP": gap = True
        elif line[0] != "#": items.append((line, breaks, gap)); gap = False
    return number("MEDIA-SEQUENCE"), items


def runs(items):
    """A long playlist in short: the first and last of each run of the encoder's numbers. A gap is -1."""
    found = []
    for uri, _, gap in items:
        n = -1 if gap else int(re.search(r"s(\d+)\.ts", uri)[1])
        if found and n == found[-1][1] + 1 > 0: found[-1][1] = n
        else: found.append([n, n])
    return found


def parts(text):
    """For each part that a playlist lists or hints at, its segment's media sequence number, its place, its URI, and whether it is a hint."""
    number, place, found = playlist(text)[0], 0, []
    for line in text.split():
        if line.startswith(("#EXT-X-PART:", "#EXT-X-PRELOAD-HINT:")): found.append((number, place, re.search('URI="(.*?)"', line)[1], "HINT" in line)); place += 1
        elif line[0] != "#": number, place = number + 1, 0
    return found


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
            more.update(first=first, items=[[u.split("?")[0], d, int(g)] for u, d, g in items], ended=b"ENDLIST" in body)
        elif status == 200 and b"#EXTINF" in body and who in ("event", "parts"):
            first, items = playlist(body.decode())
            more.update(first=first, runs=runs(items), ended=b"ENDLIST" in body, edge=([None] + [p[:2] for p in parts(body.decode()) if not p[3]])[-1],
                        edition=int(re.search(r"hearthcast-edition=(\d+)", items[-1][0])[1]))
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


def mark_packets():
    """Makes loopback like Ethernet, and marks each packet with its sender's gid and each TCP connection with its opener's."""
    subprocess.run("ip link set lo mtu 1500 gso_max_segs 1".split(), check=True)
    subprocess.run("tc qdisc add dev lo root handle 1: htb direct_qlen 100000".split(), check=True)
    marks = ", ".join(f"{gid} : {gid}" for gid in range(40001, 40200))
    nft(f"table inet marks {{ chain o {{ type filter hook output priority 0; meta mark set meta skgid map {{ {marks} }}; tcp flags & (syn | ack) == syn ct mark set meta mark; }}; }}")


_cuts = iter(range(10 ** 6))
braces = lambda items: "{ " + ", ".join(map(str, items)) + " }"


def towards(senders, receivers):
    """Rules that match what the one lot sends to the other."""
    by = f"meta mark {braces(n.gid for n in senders)}"
    return [f"{by} th dport {braces({p for n in receivers for p in ports_of(n)})}", f"{by} meta l4proto tcp ct direction reply ct mark {braces(n.gid for n in receivers)}"]


def drop(rules, percent=100):
    """Drops packets on arrival, so that the sender sees no error. Returns the cure, which says how many it dropped."""
    table, chance = f"cut{next(_cuts)}", f" numgen random mod 100 < {percent}" * (percent < 100)
    nft(f"table inet {table} {{ chain i {{ type filter hook input priority 0; {'; '.join(r + chance + ' counter drop' for r in rules)}; }}; }}")
    return lambda: remove(table)


def remove(table):
    listing = subprocess.run(["nft", "list", "table", "inet", table], capture_output=True, text=True, check=True).stdout
    nft(f"delete table inet {table}")
    return sum(map(int, re.findall(r"counter packets (\d+)", listing)))


def throttle(node, kbps):
    """Puts what a server sends behind a thin line, whose queue holds a second or two. Returns the cure, which says how many packets took that line."""
    n = next(_cuts) + 1; table, tc = f"thin{n}", lambda words: subprocess.run(["tc", *words.split()], check=True)
    tc(f"class add dev lo parent 1: classid 1:{n} htb rate {kbps}kbit"); tc(f"qdisc add dev lo parent 1:{n} bfifo limit {kbps * 200}")
    nft(f"table inet {table} {{ chain o {{ type filter hook output priority 1; tcp sport {node.port + 2} accept; meta mark {node.gid} meta priority set 1:{n} counter; }}; }}")
    def cure():
        packets = remove(table); tc(f"class del dev lo classid 1:{n}")
        return packets
    return cure


def java(source):
    """Compiles a program against the viewer library, and returns the command that runs it."""
    d = W / "java"; d.mkdir(exist_ok=True)
    subprocess.run([BUILD / "runtime/bin/javac", "-cp", f"{BUILD}/library/lib/*", "-d", d, source], check=True)
    return [BUILD / "runtime/bin/java", f"@{BUILD}/jvm/required.options", "-XX:+UseSerialGC", "-XX:TieredStopAtLevel=1", "-Xmx600m", "-Xmn16m", f"-Djava.io.tmpdir={W}/tmp",
            "-cp", f"{BUILD}/library/lib/*:{d}", source.stem]


def application(name, command, *args):
    """A node for a program that uses the library."""
    n = Node(name, [*command[1:], *args], 0, W / "homes" / name)
    n.exe = command[0]
    n.healthy = lambda: True
    return n


def capture():
    """Starts tcpdump on all datagrams, on what servers send homes by TCP, and on homes' tickets to origins. Returns what stops it and counts its drops."""
    central = " or ".join(f"tcp src port {p}" for p in [7000, 7010, 7020, *range(7200, 7300, 10), *range(7300, 7500, 10)])
    tickets = " or ".join(f"tcp dst port {p}" for p in range(7200, 7300, 10))
    dumps = [spawn(["tcpdump", "-i", "lo", "-n", "-Z", "root", "-B", 200_000, "-s", size, "-w", W / f"{name}.pcap", rule], f"tcpdump-{name}")
             for name, size, rule in (("wire", 200, f"ip and (udp or {central} or (({tickets}) and greater 150))"), ("ledger", 1400, "udp portrange 7100-7199"))]
    time.sleep(1)
    def stop():
        time.sleep(2)
        for d in dumps: d.terminate(); d.wait()
        return sum(int(n) for f in (W / "logs").glob("tcpdump-*") for n in re.findall(r"(\d+) packets? dropped by kernel", f.read_text()))
    return stop


def key_of(folder):
    """A test home's id and key. With a box's, the record's reader opens its holders' proofs."""
    credentials = json.loads((folder / "identity.json").read_text())["credentials"]
    return credentials["id"], credentials["key"]
