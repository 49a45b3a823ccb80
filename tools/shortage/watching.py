"""Real players, and what can be seen of them from outside: their reports of the screen, and their requests on the wire."""
import contextlib
import http.server
import json
import os
import re
import signal
import socket
import subprocess
import threading
import time
import urllib.parse
from pathlib import Path

HERE = Path(__file__).resolve().parent
HLS_14, HLS_NEWEST = "hls.js-1.4/dist/hls.min.js", "hls.js/dist/hls.min.js"
PAGES = {
    "hls.js-1.4": {"player": "hls.js", "script": HLS_14},
    "hls.js": {"player": "hls.js", "script": HLS_NEWEST},
    "shaka": {"player": "shaka", "script": "shaka-player/dist/shaka-player.compiled.js"},
    "hls.js-fixed": {"player": "hls.js", "script": HLS_NEWEST, "fixed": "top"},
    "chromium": {"player": "native"},
}
PLAYERS = [*PAGES, "gstreamer"]
CHROMIUM = """--headless --disable-gpu --no-first-run --disable-background-networking --disable-component-update --disable-sync
    --mute-audio --autoplay-policy=no-user-gesture-required --no-proxy-server""".split()
CHROMIUM += ["--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE localhost"]  # Some players call outside time servers.


def in_background(work, *arguments):
    threading.Thread(target=work, args=arguments, daemon=True).start()


class Site(http.server.ThreadingHTTPServer):
    """Serves the page, the players' scripts and, as a CDN would, the film. It takes the players' reports."""

    request_queue_size = 256

    def __init__(self, modules, film):
        self.modules, self.film, self.runs = modules, film, {}
        super().__init__(("127.0.0.1", 0), SiteHandler)
        self.origin = f"http://127.0.0.1:{self.server_port}"
        in_background(self.serve_forever)

    def handle_error(self, *_):
        """Players are killed in mid-report."""


class SiteHandler(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        path = urllib.parse.urlsplit(self.path).path[1:]
        if path in (page.get("script") for page in PAGES.values()):
            self.reply("text/javascript", (self.server.modules / path).read_bytes())
        elif found := re.fullmatch(r"cdn/(v\d/\w+\.\w+)", path):
            run = urllib.parse.parse_qs(urllib.parse.urlsplit(self.headers["Referer"]).query)["run"][0]
            self.server.runs[run].from_cdn += found[1].endswith(".m4s")
            self.reply("application/octet-stream", (self.server.film / found[1]).read_bytes())
        else:
            self.reply("text/html", (HERE / "page.html").read_bytes())

    def do_POST(self):
        report = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.runs[report.pop("run")].screen.append({"at": time.monotonic(), **report})
        self.reply("text/plain", b"")

    def reply(self, kind, body):
        self.send_response(200)
        self.send_header("Content-Type", kind)
        self.send_header("Content-Length", len(body))
        self.send_header("Access-Control-Allow-Origin", "*")
        self.end_headers()
        self.wfile.write(body)

    def log_message(self, *_):
        pass


class Run:
    """One player, whose connections to its gateway pass through here unchanged."""

    def __init__(self, name, player, gateway, path, site, out):
        self.name, self.player, self.screen, self.requests = name, player, [], []
        self.from_cdn = 0
        self.gateway = urllib.parse.urlsplit(gateway)
        self.listener = socket.create_server(("127.0.0.1", 0))
        in_background(self.accept)
        site.runs[name] = self
        url = f"http://127.0.0.1:{self.listener.getsockname()[1]}/{path}"
        if player in PAGES:
            query = urllib.parse.urlencode({"run": name, "url": url, **PAGES[player]})
            command = [os.environ.get("CHROMIUM", "chromium"), *CHROMIUM, f"--user-data-dir={out / 'profiles' / name}"]
            command += ["--no-sandbox"] * (os.geteuid() == 0) + [f"{site.origin}/?{query}"]
        else:
            command = ["/usr/bin/python3", HERE / "gstreamer.py", url, f"{site.origin}/report", name]
        with open(out / f"{name}.log", "w") as log:
            self.process = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def stop(self):
        with contextlib.suppress(ProcessLookupError):
            os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()

    def accept(self):
        while True:
            player, _ = self.listener.accept()
            try:
                gateway = socket.create_connection((self.gateway.hostname, self.gateway.port))
            except ConnectionRefusedError:
                player.close()
                continue
            asked = []
            in_background(self.relay, player, gateway, asked, self.on_request)
            in_background(self.relay, gateway, player, asked, self.on_answer)

    @staticmethod
    def relay(source, sink, asked, note):
        sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 20):
                note(data, asked)
                sink.sendall(data)
        with contextlib.suppress(OSError):
            sink.shutdown(socket.SHUT_RDWR)
        source.close()

    def on_request(self, data, asked):
        if line := re.match(rb"GET ([^ ?]+)", data):
            now = time.monotonic()
            asked.append({"path": line[1].decode(), "at": now, "last": now, "status": None, "silence": 0, "bytes": 0})
            self.requests.append(asked[-1])

    @staticmethod
    def on_answer(data, asked):
        if asked:
            request, now = asked[-1], time.monotonic()
            request["status"] = request["status"] or int(data[9:12])
            request.update(silence=max(request["silence"], now - request["last"]), last=now, bytes=request["bytes"] + len(data))
