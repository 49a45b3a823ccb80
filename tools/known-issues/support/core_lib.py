"""Shared by the cases of the core: a live encoder with a ladder that can change, a live player, and a look for crashes."""

from rig import *
import multiprocessing, re, urllib.parse

SEGMENT_S = 2


class Encoder:
    """Writes a live HLS package. `rungs` maps a name to (bandwidth, bytes a segment); `listed` names those in the top playlist."""

    def __init__(s, rungs, listed, name="tv"):
        s.rungs, s.listed, s.made, s.on, s.first, s.number = rungs, list(listed), {}, True, {}, 0
        s.short = {}  # a rung's name, and the number of its one segment that is 0.2 s short
        s.dir = W / name
        s.dir.mkdir()
        s.top = s.dir / "master.m3u8"
        threading.Thread(target=s.run, daemon=True).start()
        wait("the first playlist", s.top.exists)

    def write(s, name, text):
        (s.dir / "draft").write_text(text)
        os.rename(s.dir / "draft", s.dir / name)

    def run(s):
        began, before = time.monotonic(), None
        for i in range(3600):
            if not s.on:
                return
            listed, s.number = list(s.listed), i
            for r in listed:
                b = random.randbytes(s.rungs[r][1])
                (s.dir / f"{r}{i}.ts").write_bytes(b)
                s.made[f"{r}{i}.ts"] = sha(b)
                lo = max(s.first.setdefault(r, i), i - 5)
                s.write(
                    f"{r}.m3u8",
                    f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{SEGMENT_S}\n#EXT-X-MEDIA-SEQUENCE:{lo}\n"
                    + "".join(f"#EXTINF:{SEGMENT_S - 0.2 * (s.short.get(r) == k):.1f},\n{r}{k}.ts\n" for k in range(lo, i + 1)),
                )
            s.first = {r: k for r, k in s.first.items() if r in listed}
            if listed != before:
                s.write(
                    "master.m3u8",
                    "#EXTM3U\n"
                    + "".join(f'#EXT-X-STREAM-INF:BANDWIDTH={s.rungs[r][0]},CODECS="avc1.4d401f,mp4a.40.2"\n{r}.m3u8\n' for r in listed),
                )
            before = listed
            time.sleep(max(0, began + (i + 1) * SEGMENT_S - time.monotonic()))


def publish_live(encoder, title="tv"):
    p = spawn([HC, "publish", encoder.top, "--title", title, "--live", "--cluster", C], "publisher-" + title)
    wait("the channel is listed", lambda: title in hc("titles", quiet=True).stdout)
    return p


class Player:
    """Reloads one media playlist at a gateway, fetches each new segment once, and records every answer."""

    def __init__(s, home, encoder, rung, title="tv", headers={}):
        s.home, s.encoder, s.rung, s.title, s.headers, s.rows, s.on = home, encoder, rung, title, headers, [], True
        s.thread = threading.Thread(target=s.run, daemon=True)
        s.thread.start()

    def run(s):
        seen = set()
        while s.on:
            st, b, _ = s.home.get(f"/{s.title}/{s.rung}.m3u8")
            for u in [u for u in (b.decode().split() if st == 200 else []) if u[0] != "#"][-2:]:
                if u not in seen and s.on:
                    seen.add(u)
                    t = now()
                    st, body, hd = s.home.get(f"/{s.title}/{u}", s.headers)
                    row = dict(
                        home=s.home.name,
                        path=u,
                        t=round(t, 2),
                        took=round(now() - t, 2),
                        status=st,
                        src=hd.get("hearthcast-source"),
                        ok=st != 200 or sha(body) == s.encoder.made[u.split("?")[0]],
                        why=body[:90].decode("latin1") if st != 200 else None,
                    )
                    s.rows.append(row)
                    rec("get", **row)
            time.sleep(0.5)

    def stop(s):
        s.on = False
        s.thread.join()
        return s

    def played(s, since=0):
        return sum(r["status"] == 200 and r["ok"] for r in s.rows if r["t"] >= since)

    def summary(s, since=0):
        return dict(collections.Counter(f"{r['status']}:{r['src'] or r['why']}" for r in s.rows if r["t"] >= since))


def stopped(nodes):
    """The nodes that have stopped by themselves, each with its status and the head of its last stack trace."""
    out = {}
    for n in nodes:
        if n.p.poll() is not None:
            lines = (W / "logs" / f"{n.name}.log").read_text().splitlines()
            at = max([i for i, l in enumerate(lines) if "internal error" in l or "OutOfMemory" in l] or [max(0, len(lines) - 3)])
            out[n.name] = (n.p.returncode, [l.strip() for l in lines[at : at + 8]])
    return out


def small_cluster(origins=1, cap=400):
    """A cluster without its ledger, which playing never waits for."""
    ctl, _, org, sch = cluster(origins=origins, cap=cap, start=False)
    up(*[n.start() for n in ctl + org + sch])
    return ctl, org, sch


RUNGS = {"low": (200_000, 50_000), "mid": (600_000, 150_000), "top": (1_200_000, 300_000)}
CONTROL = "control" in sys.argv[1:]


def move(scheduler, port):
    """The manual's "Move a server": stop it, change its address, start it, apply. Here the address is another port."""
    scheduler.kill()
    file, old = C / "cluster.toml", scheduler.port
    text = file.read_text()
    for k in range(3):
        text = re.sub(rf"port = {old + k}\b", f"port = {port + k}", text)
    file.write_text(text)
    scheduler.port = port
    scheduler.start()
    hc("apply", must=True, quiet=True)
    up(scheduler)
    say(scheduler.name, "has moved to port", port)


def large_fleet(schedulers, seconds=200):
    """Stands in for the rest of a fleet of some 80,000 homes: polls for the directory as they would, until homes are told to come back so much later."""

    def poll(scheduler):
        c = http.client.HTTPConnection("127.0.0.1", scheduler.port, timeout=20)
        version = int(scheduler.m("directory_version"))
        for _ in range(100_000):
            c.request("GET", f"/directory/head?after={version}")
            if json.loads(c.getresponse().read())["pollAfterMs"] >= seconds * 1000:
                return

    workers = [multiprocessing.Process(target=poll, args=(s,), daemon=True) for s in schedulers for _ in range(4)]
    for w in workers:
        w.start()
    for w in workers:
        w.join(120)
        assert w.exitcode == 0, "the polls did not end"
    say(f"homes now poll about {seconds} s apart")
