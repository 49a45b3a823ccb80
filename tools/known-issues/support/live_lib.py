"""Shared by the live cases: a scripted HLS encoder whose segments say who made them and when, a publisher, and a player."""

import re, urllib.parse
from rig import *


class Encoder:
    """Writes FOLDER/live.m3u8 as ffmpeg does: each segment, then the playlist by rename. With RUNGS, live.m3u8 lists RUNG.m3u8."""

    def __init__(s, name, folder=None, rungs=None, window=6, seconds=2, event=False, size=30_000):
        s.name, s.rungs, s.window, s.seconds, s.event, s.size = name, rungs, window, seconds, event, size
        s.dir = W / (folder or name)
        s.dir.mkdir(exist_ok=True)
        s.top = s.dir / "live.m3u8"
        s.n = 0
        s.on = False

    def put(s, name, text):
        (s.dir / "tmp").write_text(text)
        os.rename(s.dir / "tmp", s.dir / name)

    def lists(s, end=""):
        lo = 0 if s.event else max(0, s.n - s.window)
        for r in s.rungs or ["live"]:
            s.put(
                f"{r}.m3u8",
                f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{s.seconds}\n#EXT-X-MEDIA-SEQUENCE:{lo}\n"
                + "#EXT-X-PLAYLIST-TYPE:EVENT\n" * s.event
                + "".join(f"#EXTINF:{s.seconds}.0,\n{r}{k}.ts\n" for k in range(lo, s.n))
                + end,
            )

    def run(s):
        due = now()
        while s.on and s.n < 2000:
            for r in s.rungs or ["live"]:
                head = f"{s.name} {r} {s.n} {now():.1f}|".encode()
                (s.dir / f"{r}{s.n}.ts").write_bytes(head + random.randbytes(s.size))
            s.n += 1
            s.lists()
            if s.rungs and s.n == 1:
                s.put(
                    "live.m3u8",
                    "#EXTM3U\n"
                    + "".join(
                        f"#EXT-X-STREAM-INF:BANDWIDTH={200_000 * (i + 1)},RESOLUTION=640x360\n{r}.m3u8\n" for i, r in enumerate(s.rungs)
                    ),
                )
            due += s.seconds
            while s.on and now() < due:
                time.sleep(0.01)

    def start(s):
        s.on = True
        s.t = threading.Thread(target=s.run, daemon=True)
        s.t.start()
        wait("a playlist", s.top.exists)
        return s

    def crash(s):
        s.on = False
        s.t.join()
        return s

    def end(s):
        s.crash().lists("#EXT-X-ENDLIST\n")
        return s


def made(body):
    """(encoder, rung, number, when) of a segment of an Encoder."""
    e, r, n, t = body.split(b"|", 1)[0].decode().split()
    return e, r, int(n), float(t)


def publish(source, title, *flags, log=None, **kw):
    sources = source if isinstance(source, list) else [source]
    return spawn([HC, "publish", *sources, "--title", title, *flags, "--cluster", C], log or title, **kw)


def logged(name):
    return (W / "logs" / f"{name}.log").read_text()


def parse(text):
    """A media playlist's segments, each with its media and discontinuity sequence numbers, and the tags that apply to it."""
    out, msn, dsn, tags, state = [], 0, 0, {}, {}
    for line in text.splitlines():
        tag, _, value = line.partition(":")
        if tag == "#EXT-X-MEDIA-SEQUENCE":
            msn = int(value)
        elif tag == "#EXT-X-DISCONTINUITY-SEQUENCE":
            dsn += int(value)
        elif tag in ("#EXT-X-KEY", "#EXT-X-MAP"):
            state[tag[7:]] = value
        elif line.startswith("#"):
            dsn += tag == "#EXT-X-DISCONTINUITY"
            tags[tag[1:].replace("EXT-X-", "")] = value
        elif line:
            out.append(dict(msn=msn, dsn=dsn, uri=line, **state, **tags))
            msn += 1
            tags = {}
    return out


class Player:
    """Reloads one media playlist twice a second, and fetches each new segment. Stops at ENDLIST."""

    def __init__(s, home, path):
        s.home, s.path, s.got, s.text, s.refused, s.ended, s.on = home, path, [], "", [], None, True
        threading.Thread(target=s.run, daemon=True).start()

    def fetch(s, uri, span=None):
        n, at = map(int, span.split("@")) if span else (0, 0)
        return s.home.get(urllib.parse.urljoin(s.path, uri), {"Range": f"bytes={at}-{at + n - 1}"} if span else {})

    def run(s):
        while s.on and not s.ended and now() < 3000:
            st, b, _ = s.home.get(s.path)
            if st == 200:
                s.text = b.decode()
                for seg in parse(s.text):
                    if not s.got or seg["msn"] > s.got[-1]["msn"]:
                        st, body, _ = s.fetch(seg["uri"], seg.get("BYTERANGE"))
                        s.got.append({**seg, "status": st, "body": body, "at": now()})
                        rec(
                            "segment",
                            path=s.path,
                            msn=seg["msn"],
                            dsn=seg["dsn"],
                            uri=seg["uri"],
                            status=st,
                            head=body[:24].decode("latin1"),
                        )
                if "#EXT-X-ENDLIST" in s.text:
                    s.ended = now()
            else:
                s.refused.append((round(now(), 1), st, b[:100]))
            time.sleep(0.5)

    def played(s):
        return [made(g["body"]) for g in s.got if g["status"] == 200]


def on_air(home, path):
    wait(path + " plays", lambda: home.get(path)[0] == 200, 90)


class DashEncoder:
    """Writes FOLDER/live.mpd with a SegmentTimeline of 2 s segments. PLAN(n) gives segment n's period id and representation ids."""

    def __init__(s, name, plan, window=15, size=30_000):
        s.name, s.plan, s.window, s.size, s.n, s.on, s.periods = name, plan, window, size, 0, False, {}
        s.dir = W / name
        s.dir.mkdir(exist_ok=True)
        s.top = s.dir / "live.mpd"

    def lists(s, ended=False):
        date = lambda t: time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t)) + f".{int(t % 1 * 1000):03}Z"
        text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" minBufferTime="PT4S" ' + (
            f'type="static" mediaPresentationDuration="PT{2 * s.n}S">'
            if ended
            else f'type="dynamic" availabilityStartTime="{date(s.began)}" publishTime="{date(time.time())}" minimumUpdatePeriod="PT2S" timeShiftBufferDepth="PT{2 * s.window}S">'
        )
        for period, (first, reps) in s.periods.items():
            sets = ""
            for rep, numbers in reps.items():
                kind, kept = "audio" if "audio" in rep else "video", [k for k in numbers if k >= s.n - s.window]
                if kept:
                    sets += (
                        f'<AdaptationSet contentType="{kind}" mimeType="{kind}/mp4"><Representation id="{rep}" bandwidth="200000">'
                        f'<SegmentTemplate timescale="1000" presentationTimeOffset="{2000 * first}" initialization="{rep}-init.mp4" media="{rep}-$Time$.m4s">'
                        f'<SegmentTimeline><S t="{2000 * kept[0]}" d="2000" r="{len(kept) - 1}"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>'
                    )
            if sets:
                text += f'<Period id="{period}" start="PT{2 * first}S">{sets}</Period>'
        (s.dir / "tmp").write_text(text + "</MPD>")
        os.rename(s.dir / "tmp", s.top)

    def run(s):
        s.began, due = time.time() - 2, now()
        while s.on and s.n < 2000:
            period, reps = s.plan(s.n)
            for rep in reps:
                s.periods.setdefault(period, (s.n, {}))[1].setdefault(rep, []).append(s.n)
                if not (s.dir / f"{rep}-init.mp4").exists():
                    (s.dir / f"{rep}-init.mp4").write_bytes(rep.encode() * 50)
                (s.dir / f"{rep}-{2000 * s.n}.m4s").write_bytes(f"{s.name} {rep} {s.n} {now():.1f}|".encode() + random.randbytes(s.size))
            s.n += 1
            s.lists()
            due += 2
            while s.on and now() < due:
                time.sleep(0.01)

    start, crash = Encoder.start, Encoder.crash

    def end(s):
        s.crash().lists(True)
        return s


def mpd(text):
    """The root of an MPD from a gateway, and its segments in the order of the document, each with its start in seconds."""
    import xml.etree.ElementTree as ET

    root, out, ns = ET.fromstring(text), [], "{urn:mpeg:dash:schema:mpd:2011}"
    for period in root.iter(ns + "Period"):
        for rep in period.iter(ns + "Representation"):
            t = rep.find(ns + "SegmentTemplate")
            scale, offset = int(t.get("timescale")), int(t.get("presentationTimeOffset", 0))
            for run in t.iter(ns + "S"):
                for at in (int(run.get("t")) + i * int(run.get("d")) for i in range(int(run.get("r", 0)) + 1)):
                    out.append(
                        dict(
                            period=period.get("id"),
                            rep=rep.get("id"),
                            start=seconds(period.get("start")) + (at - offset) / scale,
                            uri=t.get("media").replace("$Time$", str(at)),
                        )
                    )
    return root, out


seconds = lambda duration: float(duration[2:-1])


def serve(answer, port=9000):
    """An HTTP source. ANSWER(path) gives the status, the body and further headers."""
    import http.server

    class Handler(http.server.BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"

        def do_GET(s):
            status, body, headers = answer(s.path)
            s.send_response(status)
            for k, v in {"Content-Length": len(body), **headers}.items():
                s.send_header(k, str(v))
            s.end_headers()
            s.wfile.write(body)

        def log_message(s, *a):
            pass

    server = http.server.ThreadingHTTPServer(("127.0.0.1", port), Handler)
    server.handle_error = lambda *a: None
    threading.Thread(target=server.serve_forever, daemon=True).start()
    return f"http://127.0.0.1:{port}"


def small_cluster(origins=1):
    """The servers, as rig.cluster gives them, and one home with a gateway."""
    groups = cluster(origins=origins)
    home = viewer("home").start()
    up(home)
    return *groups, home


def standby(source, title, log):
    """A second publisher, once it stands by."""
    p = publish(source, title, "--standby", log=log)
    wait("a standby", lambda: "Standing by" in logged(log))
    return p


def notices(log):
    return [l for l in logged(log).splitlines() if not l.startswith(("Live:", "Standing by", "Waiting for the", "/"))]
