"""Real players with default settings in headless Chromium, and what they showed."""
import collections
import http.server
import json
import os
import signal
import statistics
import subprocess
import tempfile
import threading
import time
import urllib.parse
from pathlib import Path

from network import SERVER_IPV4
from product import background
from source import BITS, CLIP_S, FPS, RUNGS

HERE = Path(__file__).resolve().parent
PAGE = "http://127.0.0.1:9000"
SCRIPTS = {"hls.js": "hls.js/dist/hls.min.js", "shaka": "shaka-player/dist/shaka-player.compiled.js", "dash.js": "dashjs/dist/modern/umd/dash.all.min.js"}


class Screen:
    """One player in one home. It tunes in when `turn` is set."""

    def __init__(self, host, player, url, work):
        self.name, self.reports = f"{player} {Path(url).suffix[1:]}", []
        files = {"/": HERE / "page.html", "/player.js": work / "node_modules" / SCRIPTS[player]}
        reports, self.turn = self.reports, (turn := threading.Event())

        class Page(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_GET(self):
                if self.path == "/turn":
                    turn.wait()
                file = files.get(self.path.partition("?")[0])
                self.send_response(200 if file else 404)
                self.end_headers()
                self.wfile.write(file.read_bytes() if file else b"")

            def do_POST(self):
                reports.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(204)
                self.end_headers()

        with host.inside():
            self.server = http.server.ThreadingHTTPServer(("127.0.0.1", urllib.parse.urlsplit(PAGE).port), Page)
        background(self.server.serve_forever)
        self.profile = tempfile.TemporaryDirectory(dir=work, ignore_cleanup_errors=True)
        flags = """--headless --no-sandbox --disable-gpu --no-proxy-server --disable-background-networking --disable-component-update
            --autoplay-policy=no-user-gesture-required""".split()
        flags += [f"--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE {SERVER_IPV4}", f"--user-data-dir={self.profile.name}"]
        page = f"{PAGE}/?{urllib.parse.urlencode(dict(url=url, player=player, bits=BITS))}"
        self.browser = subprocess.Popen([*host.prefix, "chromium", *flags, page], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL, start_new_session=True)

    def close(self, log):
        with log.open("a") as out:
            out.writelines(json.dumps(report) + "\n" for report in self.reports)
        os.killpg(self.browser.pid, signal.SIGKILL)
        self.browser.wait()
        self.server.shutdown()
        self.server.server_close()
        self.profile.cleanup()

    def figures(self, epoch, since):
        """A stall is the browser's own word that it is waiting. A picture that stands still is measured apart from that."""
        reports = sorted((report for report in self.reports if report["at"] >= since), key=lambda report: report["at"])
        seen = [report for report in reports if "frame" in report]
        behind = [(one["at"] - epoch - one["frame"] / FPS) % CLIP_S for one in seen] or [CLIP_S]
        moved = [since or (seen[0]["at"] if seen else 0)] + [one["at"] for last, one in zip(seen, seen[1:]) if one["frame"] != last["frame"]] + [time.time()]
        return dict(
            behind_s=round(statistics.median(behind), 2),
            most_behind_s=round(max(behind), 2),
            stalls=sum("waiting" in report for report in reports),
            longest_still_s=round(max(later - earlier for earlier, later in zip(moved, moved[1:])), 1),
            least_buffered_s=round(min((one["buffered"] for one in seen), default=0), 2),
            on_rungs=[round(sum(one["lines"] == lines for one in seen) / len(behind), 2) for _, lines in RUNGS],
            errors=dict(collections.Counter(report["error"] for report in reports if "error" in report)))
