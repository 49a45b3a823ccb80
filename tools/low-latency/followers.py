"""Scripted players, which compare every byte with the source's and time every answer."""
import collections
import http.client
import re
import time
import urllib.parse

from product import Home, background, web
from source import boxes, digest, read_part


class Follower:
    """Plays one rendition of the LL-HLS channel at the edge, part by part."""

    def __init__(self, home, source, track, epoch):
        self.home, self.source, self.track, self.epoch = home, source, track, epoch
        self.playlist = f"http://{Home.GATEWAY}/hls/r{track}.m3u8"
        self.initialization = web.open(f"{source}/init{track}.mp4").read()
        self.reset()
        background(self.play)

    def reset(self):
        self.bytes_from, self.delays_s, self.wrong, self.failed, self.longest_s = collections.Counter(), [], 0, 0, 0

    def get(self, url):
        began = time.monotonic()
        try:
            return self.home.get(urllib.parse.urljoin(self.playlist, url))
        finally:
            self.longest_s = max(self.longest_s, time.monotonic() - began)

    def play(self):
        directives, had = "", []
        while True:
            try:
                text = self.get(self.playlist + directives)[0].decode()
                parts = re.findall(r'#EXT-X-PART:.*URI="([^"]+)"', text)
                for uri in [uri for uri in parts if uri not in had] if had else parts[-1:]:
                    self.check(*self.get(uri))
                had = parts
                number = int(re.search(r"MEDIA-SEQUENCE:(\d+)", text)[1]) + text.count("#EXTINF")
                directives = f"?_HLS_msn={number}&_HLS_part={text.rpartition('#EXTINF')[2].count('#EXT-X-PART:')}"
                time.sleep(0 if "CAN-BLOCK-RELOAD" in text else 0.5)
            except (OSError, http.client.HTTPException):
                self.failed += 1
                directives, had = "", []
                time.sleep(0.5)

    def check(self, content, headers):
        self.bytes_from[headers["Hearthcast-Source"]] += len(content)
        if [(kind, end) for kind, _, end in boxes(content)][-1:] != [(b"mdat", len(content))]:
            self.wrong += 1
            return
        part = read_part(content, self.initialization)
        self.delays_s.append(time.time() - self.epoch - part.start_s - part.duration_s)
        self.wrong += web.open(f"{self.source}/made?track={self.track}&sha256={digest(content)}").read() != b"True"
