#!/usr/bin/env python3
"""A low-latency live source: three rungs and separate sound, in segments of 2 s and parts of 0.5 s.

ffmpeg packages a looped clip as chunked DASH and uploads it here. /live.mpd is that as it grows, and /master.m3u8 the same
bytes as LL-HLS. Each frame shows its number as a bar code, and /epoch is when frame 0 left the encoder.
"""
import argparse
import collections
import datetime
import http.server
import re
import signal
import struct
import subprocess
import sys
import threading
import time
import urllib.parse
from pathlib import Path

RUNGS = [(400, 144), (1200, 180), (3000, 216)]  # In kbps and lines. The pictures are small, so that many players fit on a machine.
SOUND = len(RUNGS)
FPS, CLIP_S, BITS = 30, 64, 11  # The clip holds a whole number of AAC frames.
SEGMENT_S, PART_S, PARTS = 2, 0.5, 4
WINDOW, KEPT = 15, 60
Part = collections.namedtuple("Part", "content start_s duration_s")


def make_clip(clip):
    code = f"nullsrc=s={BITS}x2:r={FPS},format=gray,geq=lum='255*mod(floor(N/pow(2,X)),2)',scale=384:40:flags=neighbor"
    graph = f"testsrc2=s=384x216:r={FPS}[p];{code}[c];[p][c]overlay,split={len(RUNGS)}" + "".join(f"[v{n}]" for n in range(len(RUNGS)))
    rungs = "".join(f" -map [v{n}] -s:v:{n} {lines * 16 // 9}x{lines}" + "".join(f" -{rate}:v:{n} {kbps}k" for rate in ("b", "minrate", "maxrate", "bufsize"))
                    for n, (kbps, lines) in enumerate(RUNGS))
    subprocess.run(f"""ffmpeg -v error -f lavfi -i sine=r=48000 -filter_complex {graph} {rungs} -map 0:a -t {CLIP_S} -c:v libx264 -preset ultrafast
        -pix_fmt yuv420p -x264-params nal-hrd=cbr:keyint={FPS * SEGMENT_S}:scenecut=0 -c:a pcm_s16le {clip}""".split(), check=True)


def package(clip, url):
    rates = " ".join(f"-b:v:{n} {kbps}k" for n, (kbps, _) in enumerate(RUNGS))
    return subprocess.Popen([*f"""ffmpeg -nostdin -v fatal -re -stream_loop -1 -i {clip} -map 0 -c:v copy {rates} -c:a aac -b:a 64k -f dash -ldash 1 -streaming 1
        -seg_duration {SEGMENT_S} -frag_type duration -frag_duration {PART_S} -use_timeline 0 -window_size {WINDOW} -target_latency 2 -utc_timing_url {url}/time
        -init_seg_name init$RepresentationID$.mp4 -media_seg_name r$RepresentationID$_$Number$.m4s -method PUT -adaptation_sets""".split(),
        "id=0,streams=v id=1,streams=a", f"{url}/live.mpd"])


def boxes(data):
    """The whole MP4 boxes at the start of these bytes, as (kind, body, end)."""
    at = 0
    while at + 8 <= len(data) and (end := at + int.from_bytes(data[at:at + 4], "big")) <= len(data):
        yield data[at + 4:at + 8], data[at + 8:end], end
        at = end


def inside(data, *path):
    for wanted in path:
        data = next(body for kind, body, _ in boxes(data) if kind == wanted)
    return data


def read_part(content, initialization):
    """Only as ffmpeg writes it, where all of a fragment's samples last equally long."""
    header = inside(initialization, b"moov", b"trak", b"mdia", b"mdhd")
    scale, = struct.unpack_from(">I", header, 20 if header[0] else 12)
    fragment = inside(content, b"moof", b"traf")
    defaults = inside(fragment, b"tfhd")
    each, = struct.unpack_from(">I", defaults, 8 + 8 * (defaults[3] & 1) + 2 * (defaults[3] & 2))
    start, = struct.unpack_from(">Q", inside(fragment, b"tfdt"), 4)
    samples, = struct.unpack_from(">I", inside(fragment, b"trun"), 4)
    return Part(content, start / scale, samples * each / scale)


def date(seconds):
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds").replace("+00:00", "Z")


class Channel:
    """What the packager has sent. Hold `news` to use it."""

    def __init__(self):
        self.news = threading.Condition()
        self.files = {}
        self.segments = [{} for _ in range(SOUND + 1)]
        self.epoch = None

    def add(self, track, number, content):
        with self.news:
            self.news.wait_for(lambda: f"init{track}.mp4" in self.files)
            part = read_part(content, self.files[f"init{track}.mp4"])
            self.epoch = self.epoch or time.time() - part.start_s - part.duration_s
            self.segments[track].setdefault(number, []).append(part)
            self.segments[track].pop(number - KEPT, None)
            self.news.notify_all()

    def edge(self, track):
        number = max(self.segments[track], default=0)
        return number, len(self.segments[track].get(number, [])) - 1

    def await_part(self, track, number, place):
        with self.news:
            is_near = number <= self.edge(track)[0] + 2  # Servers hold a request only for what is about to be made.
            self.news.wait_for(lambda: self.edge(track) >= (number, place), 3 * SEGMENT_S if is_near else 0)
            parts = self.segments[track].get(number, [])
            return parts[place].content if place < len(parts) else None

    def playlist(self, track):
        last = self.edge(track)[0]
        first = max(1, last - WINDOW)
        lines = ["#EXTM3U", "#EXT-X-VERSION:6", f"#EXT-X-TARGETDURATION:{SEGMENT_S}", "#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES,PART-HOLD-BACK=1.6",
                 f"#EXT-X-PART-INF:PART-TARGET={0.512 if track == SOUND else PART_S}", f"#EXT-X-MEDIA-SEQUENCE:{first}", f'#EXT-X-MAP:URI="init{track}.mp4"']
        for number in range(first, last + 1):
            parts = self.segments[track][number]
            lines.append(f"#EXT-X-PROGRAM-DATE-TIME:{date(self.epoch + parts[0].start_s)}")
            for place, part in enumerate(parts if number > last - 3 else []):
                is_independent = place == 0 or track == SOUND
                lines.append(f'#EXT-X-PART:DURATION={part.duration_s:.5f},URI="r{track}_{number}.{place}.m4s"' + ",INDEPENDENT=YES" * is_independent)
            if len(parts) == PARTS:
                lines += [f"#EXTINF:{sum(part.duration_s for part in parts):.5f},", f"r{track}_{number}.m4s"]
        number, place = divmod(last * PARTS + self.edge(track)[1] + 1, PARTS)
        lines.append(f'#EXT-X-PRELOAD-HINT:TYPE=PART,URI="r{track}_{number}.{place}.m4s"')
        lines += ['#EXT-X-RENDITION-REPORT:URI="r{}.m3u8",LAST-MSN={},LAST-PART={}'.format(other, *self.edge(other)) for other in range(SOUND + 1) if other != track]
        return "\n".join(lines) + "\n"


def master():
    return f'#EXTM3U\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",NAME="main",DEFAULT=YES,URI="r{SOUND}.m3u8"\n' + "".join(
        f'#EXT-X-STREAM-INF:BANDWIDTH={kbps + 64}000,RESOLUTION={lines * 16 // 9}x{lines},CODECS="avc1.42c01e,mp4a.40.2",AUDIO="a",CLOSED-CAPTIONS=NONE\nr{n}.m3u8\n'
        for n, (kbps, lines) in enumerate(RUNGS))


class Handler(http.server.BaseHTTPRequestHandler):
    protocol_version, disable_nagle_algorithm = "HTTP/1.1", True
    channel = Channel()

    def log_message(self, *_):
        pass

    def start(self, status, *header):
        self.send_response(status)
        for pair in header, ("Access-Control-Allow-Origin", "*"), ("Cache-Control", "no-store"):
            self.send_header(*pair)
        self.end_headers()

    def answer(self, body):
        self.start(404 if body is None else 200, "Content-Length", len(body or b""))
        self.wfile.write(body or b"")

    def do_DELETE(self):
        self.close_connection = True

    def do_PUT(self):
        self.close_connection = True
        segment, data = re.fullmatch(r"/r(\d)_(\d+)\.m4s", self.path), b""
        while size := int(self.rfile.readline() or b"0", 16):
            data += self.rfile.read(size + 2)[:-2]
            while segment and (end := next((end for kind, _, end in boxes(data) if kind == b"mdat"), 0)):
                self.channel.add(int(segment[1]), int(segment[2]), data[:end])
                data = data[end:]
        if not segment:
            with self.channel.news:
                self.channel.files[self.path[1:]] = data
                self.channel.news.notify_all()

    def do_GET(self):
        url = urllib.parse.urlsplit(self.path)
        name, query, channel = url.path[1:], dict(urllib.parse.parse_qsl(url.query)), self.channel
        texts = {"master.m3u8": master(), "time": date(time.time()), "epoch": str(channel.epoch)}
        if match := re.fullmatch(r"r(\d)\.m3u8", name):
            channel.await_part(int(match[1]), int(query.get("_HLS_msn", 1)), int(query.get("_HLS_part", PARTS - 1)))
            with channel.news:
                text = channel.playlist(int(match[1]))
            self.answer(text.encode())
        elif match := re.fullmatch(r"r(\d)_(\d+)\.(\d)\.m4s", name):
            self.answer(channel.await_part(*map(int, match.groups())))
        elif (match := re.fullmatch(r"r(\d)_(\d+)\.m4s", name)) and channel.await_part(*map(int, match.groups()), 0):
            self.start(200, "Transfer-Encoding", "chunked")
            for place in range(PARTS):
                content = channel.await_part(*map(int, match.groups()), place)
                self.wfile.write(b"%x\r\n%s\r\n" % (len(content), content))
            self.wfile.write(b"0\r\n\r\n")
        else:
            self.answer(texts[name].encode() if name in texts else channel.files.get(name))


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 128

    def handle_error(self, request, client_address):
        if not isinstance(sys.exc_info()[1], ConnectionError):
            super().handle_error(request, client_address)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("clip", type=Path, help="a .mov file, which is made if it is missing")
    parser.add_argument("--host", default="127.0.0.1")
    parser.add_argument("--port", type=int, default=8090)
    asked = parser.parse_args()
    if not asked.clip.exists():
        make_clip(asked.clip)
    signal.signal(signal.SIGTERM, lambda *_: sys.exit())
    server = Server((asked.host, asked.port), Handler)
    packager = package(asked.clip, f"http://{asked.host}:{asked.port}")
    try:
        server.serve_forever()
    finally:
        packager.kill()


if __name__ == "__main__":
    main()
