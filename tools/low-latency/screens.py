"""Real players with default settings in headless Chromium, and what they showed."""
import collections
import http.server
import json
import statistics
import threading
import time
import urllib.parse
from pathlib import Path

from rig import SRC, W, spawn
from source import BITS, CLIP_S, FPS, RUNGS

SCRIPTS = {"hls.js": "hls.js/dist/hls.min.js", "shaka": "shaka-player/dist/shaka-player.compiled.js", "dash.js": "dashjs/dist/modern/umd/dash.all.min.js"}
FLAGS = [
    *"--headless --no-sandbox --disable-gpu --no-proxy-server --disable-background-networking --disable-component-update".split(),
    "--autoplay-policy=no-user-gesture-required",
    "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1",
]


class Screen:
    """One player, on a page at this port. It tunes in when `turn` is set."""

    def __init__(self, name, port, player, url):
        self.name, self.reports, self.turn = f"{player} from {name}", [], threading.Event()
        files = {"/": Path(__file__).with_name("page.html"), "/player.js": SRC / "target/npm/node_modules" / SCRIPTS[player]}
        screen = self

        class Page(http.server.BaseHTTPRequestHandler):
            def log_message(self, *_):
                pass

            def do_GET(self):
                if self.path == "/turn":
                    screen.turn.wait()
                file = files.get(self.path.partition("?")[0])
                self.send_response(200 if file else 404)
                self.end_headers()
                self.wfile.write(file.read_bytes() if file else b"")

            def do_POST(self):
                screen.reports.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
                self.send_response(204)
                self.end_headers()

        threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", port), Page).serve_forever, daemon=True).start()
        page = f"http://127.0.0.1:{port}/?{urllib.parse.urlencode(dict(url=url, player=player, bits=BITS))}"
        spawn(["chromium", *FLAGS, f"--user-data-dir={W}/profile-{port}", page], f"chromium-{port}")

    def figures(self, epoch, since):
        """A stall is the browser's own word that it is waiting. A picture that stands still is measured apart from that."""
        (W / "logs" / f"{self.name}.jsonl").write_text("".join(json.dumps(report) + "\n" for report in list(self.reports)))
        reports = sorted((report for report in self.reports if report["at"] >= since), key=lambda report: report["at"])
        seen = [report for report in reports if "frame" in report]
        behind = [(one["at"] - epoch - one["frame"] / FPS) % CLIP_S for one in seen] or [CLIP_S]
        moved = [since or (seen[0]["at"] if seen else 0)] + [one["at"] for last, one in zip(seen, seen[1:]) if one["frame"] != last["frame"]] + [time.time()]
        return dict(
            behind_s=round(statistics.median(behind), 2),
            most_behind_s=round(max(behind), 2),
            stalls=sum("waiting" in report for report in reports),
            longest_still_s=round(max(later - earlier for earlier, later in zip(moved, moved[1:])), 1),
            on_rungs=[round(sum(one["lines"] == lines for one in seen) / len(behind), 2) for _, lines in RUNGS],
            errors=dict(collections.Counter(report["error"] for report in reports if "error" in report)))
