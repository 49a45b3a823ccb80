"""A live encoder of known bytes, its publisher, and a look at the channel through a gateway."""
import hashlib
import re
import subprocess
import threading
import time
from http.client import HTTPException

from cluster import LOOPBACK
from viewers import PATIENCE_S

SEGMENT_S, WINDOW = 2, 6


def live_content(number, size=1000):
    return hashlib.shake_128(f"live/{number}".encode()).digest(size)


class Channel:
    def __init__(self, cluster, title, size=1000, past=0):
        """One with a past, of so many segments, is an event: its playlist never slides."""
        self.cluster, self.title, self.folder = cluster, title, cluster.out / title
        self.newest, self.publisher, self.size, self.event = -1, None, size, past > 0
        self.folder.mkdir()
        for _ in range(past or WINDOW):
            self.encode()

    def encode(self, end=False):
        number = self.newest + 1
        (self.folder / f"{number}.ts").write_bytes(live_content(number, self.size))
        listed = range(0 if self.event else max(0, number + 1 - WINDOW), number + 1)
        head = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{SEGMENT_S}\n#EXT-X-MEDIA-SEQUENCE:{listed[0]}\n"
        head += "#EXT-X-PLAYLIST-TYPE:EVENT\n" * self.event
        draft = self.folder / "draft"
        draft.write_text(head + "".join(f"#EXTINF:{SEGMENT_S}.0,\n{n}.ts\n" for n in listed) + "#EXT-X-ENDLIST\n" * end)
        draft.replace(self.folder / "live.m3u8")
        self.newest = number

    def publish(self):
        """Starts a publisher of the cluster's present version, in place of any other."""
        self.stop()
        self.publisher = self.start_publisher()

    def start_publisher(self, *options):
        cluster = self.cluster
        line = [cluster.program, "publish", self.folder / "live.m3u8", "--title", self.title, "--live", "--cluster", cluster.folder]
        with open(cluster.out / "logs" / f"{self.title}.log", "a") as log:
            return subprocess.Popen([*line, *options], stdout=log, stderr=log)

    def stop(self):
        if self.publisher:
            self.publisher.kill()
            self.publisher.wait()

    def look(self, home):
        """The newest segment that the home's playlist names, as a player gets it."""
        def get(path):
            with LOOPBACK.open(f"{home.gateway.rstrip('/')}/{self.title}/{path}", timeout=PATIENCE_S) as answer:
                return answer.read()

        seen = {"encoded": self.newest, "number": -1, "sha256": "", "text": ""}
        try:
            uri, number = re.findall(r"^((\d+)\.ts.*)$", get("live.m3u8").decode(), re.MULTILINE)[-1]
            seen.update(number=int(number), sha256=hashlib.sha256(get(uri)).hexdigest())
        except (OSError, IndexError) as error:
            seen["text"] = repr(error)
        return seen

    def shows(self, home):
        return self.look(home)["number"] >= self.newest - 1

    def watch(self, label, homes):
        for home in homes:
            self.cluster.record.add("live", label=label, title=self.title, node=home.name, **self.look(home))


class Follower(threading.Thread):
    """A player that takes every segment of a channel in turn until the end, by the URL that it was first sent to."""

    def __init__(self, channel, home, start):
        super().__init__(daemon=True)
        self.channel, self.home, self.next, self.playlist = channel, home, start, "live.m3u8"
        self.start()

    def get(self, path, number=None):
        channel, record, body = self.channel, self.channel.cluster.record, None
        row = {"node": self.home.name, "began": record.now(), "number": number, "text": ""}
        if gateway := self.home.gateway:
            try:
                with LOOPBACK.open(f"{gateway.rstrip('/')}/{channel.title}/{path}", timeout=PATIENCE_S) as answer:
                    body = answer.read()
                    if number is None:
                        self.playlist = answer.url.partition(f"/{channel.title}/")[2]
                    elif body != live_content(number, channel.size):
                        row["text"] = "other bytes"
            except (OSError, HTTPException) as error:
                row["text"] = repr(error)
            record.add("followed", **row)
        return body

    def run(self):
        while not self.channel.cluster.closed.is_set():
            playlist = (self.get(self.playlist) or b"").decode()
            uris = {int(number): uri for uri, number in re.findall(r"^((\d+)\.ts.*)$", playlist, re.MULTILINE)}
            while self.next in uris and self.get(uris[self.next], self.next):
                self.next += 1
            if "#EXT-X-ENDLIST" in playlist and self.next > max(uris):
                return
            time.sleep(SEGMENT_S / 4)
