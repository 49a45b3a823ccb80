"""Shared by the field cases: an HTTP packager that works out its manifests from the clock, and HLS and DASH players.
Each case is a function case(home, title, control)."""

import email.utils, http.server, urllib.parse, xml.etree.ElementTree as ET
from rig import *


def media(name):
    """A segment's bytes, which begin with its name at the source."""
    return name.encode() + b"|\x00" + random.Random(name).randbytes(8000)


def name_of(body):
    """The name of the source's file that has exactly these bytes."""
    name = body.split(b"|")[0].decode("latin1")
    return name if body == media(name) else "(other bytes)"


def date(t):
    return time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t)) + f".{int(t % 1 * 1000):03}Z"


class Source:
    """ANSWER(path, age) gives a body, None for 404, or a body and headers. AGE counts from the first request, plus LEAD."""

    def __init__(s, answer, lead=8):
        s.lead, s.began = lead, None

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

            def do_GET(h):
                s.began = s.began or round(time.time()) - lead
                got = answer(urllib.parse.unquote(h.path[1:]), s.age())
                body, headers = got if isinstance(got, tuple) else (got, {})
                body = body.encode() if isinstance(body, str) else body
                h.send_response(404 if body is None else 200)
                for k, v in {"Content-Length": len(body or b""), **headers}.items():
                    h.send_header(k, str(v))
                h.end_headers()
                h.wfile.write(body or b"")

            def log_message(h, *a):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *a: None
        server.socket.listen(128)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        s.host = f"127.0.0.1:{server.server_port}"
        s.url = f"http://{s.host}/"

    def age(s):
        return time.time() - s.began if s.began else s.lead

    def until(s, age):
        wait(f"the source's second {age}", lambda: s.age() >= age, age + 60)


def modified(t):
    return {"Last-Modified": email.utils.formatdate(t, usegmt=True)}


def publish(source, title, *flags, log=None):
    return spawn([HC, "publish", source, "--title", title, *flags, "--cluster", C], log or title)


def logged(log):
    return (W / "logs" / f"{log}.log").read_text()


def notices(log):
    return [l for l in logged(log).splitlines() if not l.startswith(("Live:", "Standing by", "Waiting for the", "/"))]


def on_air(home, path):
    wait(path + " plays", lambda: home.get(path)[0] == 200, 60)


def fetch(home, base, uri):
    return home.get(urllib.parse.urljoin(base, uri))


def playlist(first, segments, head="", target=2):
    return f"#EXTM3U\n#EXT-X-VERSION:5\n#EXT-X-TARGETDURATION:{target}\n#EXT-X-MEDIA-SEQUENCE:{first}\n{head}" + "".join(segments)


def window(age, length=5):
    """The numbers of the 2 s segments that a live playlist lists at this age."""
    return range(max(0, int(age / 2) - length), int(age / 2))


def hls_segments(text):
    """Each segment's number, URI, own tags, and the key tags that apply to it, by format."""
    out, number, tags, keys = [], 0, [], {}
    for line in text.splitlines():
        if line.startswith("#EXT-X-MEDIA-SEQUENCE:"):
            number = int(line.split(":")[1])
        elif line.startswith("#EXT-X-KEY:"):
            keys = {} if "METHOD=NONE" in line else {**keys, attribute(line, "KEYFORMAT") or "identity": line}
        elif line.startswith("#"):
            tags.append(line)
        elif line:
            out.append(dict(number=number, uri=line, tags=tags, keys=keys))
            number += 1
            tags = []
    return out


def attribute(line, name):
    import re

    found = re.search(rf'[:,]{name}=(?:"([^"]*)"|([^,]*))', line)
    return found and (found[1] or found[2])


NS = "{urn:mpeg:dash:schema:mpd:2011}"


def mpd(began, periods, depth=12):
    return (
        f'<MPD xmlns="{NS[1:-1]}" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="dynamic" minBufferTime="PT4S" minimumUpdatePeriod="PT2S" '
        f'availabilityStartTime="{date(began)}" publishTime="{date(time.time())}" timeShiftBufferDepth="PT{depth}S">{"".join(periods)}</MPD>'
    )


def adaptation(ids, addressing, mime="video/mp4"):
    return (
        f'<AdaptationSet mimeType="{mime}">{addressing}'
        + "".join(f'<Representation id="{r}" bandwidth="{32000 + 1000 * i}"/>' for i, r in enumerate(ids))
        + "</AdaptationSet>"
    )


def timeline(folder, first, count, offset=0):
    """COUNT segments of 2 s from second FIRST, named FOLDER/REPRESENTATION/SECOND.m4s."""
    return (
        f'<SegmentTemplate timescale="1" presentationTimeOffset="{offset}" initialization="{folder}/$RepresentationID$/init.mp4" media="{folder}/$RepresentationID$/$Time$.m4s">'
        f'<SegmentTimeline><S t="{first}" d="2" r="{count - 1}"/></SegmentTimeline></SegmentTemplate>'
    )


def seconds(duration):
    return float(duration[2:-1])


def dash_segments(text):
    """The segments of an MPD from a gateway, each with its start in seconds on the MPD's timeline."""
    out = []
    for period in ET.fromstring(text).iter(NS + "Period"):
        for rep in period.iter(NS + "Representation"):
            t = rep.find(NS + "SegmentTemplate")
            scale, offset = int(t.get("timescale")), int(t.get("presentationTimeOffset", 0))
            for run in t.iter(NS + "S"):
                for at in (int(run.get("t")) + i * int(run.get("d")) for i in range(int(run.get("r", 0)) + 1)):
                    out.append(
                        dict(
                            period=period.get("id"),
                            rep=rep.get("id"),
                            time=at,
                            start=seconds(period.get("start")) + (at - offset) / scale,
                            uri=t.get("media").replace("$Time$", str(at)),
                        )
                    )
    return out


class Player:
    """Reloads a media playlist or an MPD twice a second, and fetches each new segment that WANTED accepts."""

    def __init__(s, home, path, wanted=lambda segment: True):
        on_air(home, path)
        s.home, s.path, s.wanted, s.texts, s.got, s.on = home, path, wanted, [], {}, True
        s.thread = threading.Thread(target=s.run, daemon=True)
        s.thread.start()

    def run(s):
        while s.on and now() < 900:
            status, body, _ = s.home.get(s.path)
            if status == 200:
                s.texts.append(body.decode())
                rec("manifest", path=s.path, text=s.texts[-1])
                for one in (dash_segments if s.path.endswith(".mpd") else hls_segments)(s.texts[-1]):
                    key = one.get("number", one["uri"])
                    if s.on and key not in s.got and s.wanted(one):
                        status, body, headers = fetch(s.home, s.path, one["uri"])
                        rec("segment", path=s.path, uri=one["uri"], status=status, name=name_of(body))
                        if status == 200:
                            s.got[key] = {**one, "body": body, "name": name_of(body), "type": headers.get("content-type"), "at": now()}
            time.sleep(0.5)

    def stop(s):
        s.on = False
        s.thread.join()
        return s

    def names(s):
        return [one["name"] for one in s.got.values()]


def run(case):
    cluster()
    home = viewer("home").start()
    up(home)
    case(home, "tv", "control" in sys.argv)
    done()
