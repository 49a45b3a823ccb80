"""A web page that is not in --gateway-origin puts a title's video in an <iframe>. Chromium must not show it.
It plays. Control: the page uses a <video> element, which is blocked. Needs chromium and ffmpeg."""

from players_lib import *
import http.server

cluster()
home = box("home", "--slots", "0", "--gateway-origin", "https://tv.example.com").start()
up(home)
folder = W / "pkg"
folder.mkdir()
subprocess.run(
    "ffmpeg -v error -f lavfi -i color=red:s=640x360:r=10:d=20 -c:v libx264 -pix_fmt yuv420p -g 20 "
    "-seg_duration 2 -single_file 1 -global_sidx 1 -f dash i.mpd".split(),
    cwd=folder,
    check=True,
)
hc("publish", folder / "i.mpd", "--title", "film", must=True, quiet=True)
path = "/film/i-stream0.mp4"
wait("the title", lambda: home.get(path)[0] == 200)

element = "video autoplay muted" if CONTROL else "iframe"


class Page(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if self.path == "/slow":
            time.sleep(6)  # holds the screenshot back
        self.send_response(200)
        self.send_header("Content-Type", "text/html")
        self.end_headers()
        self.wfile.write(f'<img src=/slow><{element} width=640 height=360 src="http://127.0.0.1:{home.port + 4}{path}">'.encode())

    def log_message(self, *_):
        pass


threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.2", 9000), Page).serve_forever, daemon=True).start()

spawn(
    [
        "chromium",
        "--headless",
        "--no-sandbox",
        "--disable-gpu",
        "--disable-background-networking",
        "--no-proxy-server",
        "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1, EXCLUDE 127.0.0.2",
        f"--user-data-dir={W}/homes/browser",
        f"--screenshot={W}/page.png",
        "--window-size=800,600",
        "http://127.0.0.2:9000/",
    ],
    "chromium",
).wait(120)
rgb = subprocess.run(f"ffmpeg -v error -i {W}/page.png -f rawvideo -pix_fmt rgb24 -".split(), capture_output=True, check=True).stdout
red = sum(r > 200 and g < 80 and b < 80 for r, g, b in zip(rgb[0::3], rgb[1::3], rgb[2::3]))
say(
    "a request with that page as its Referer gets", home.get(path, {"Referer": "http://127.0.0.2:9000/", "Sec-Fetch-Site": "cross-site"})[0]
)
check(red < 1000, f"the page shows none of the video: {red} red pixels")
finish()
