"""dash.js tunes in to a live channel whose encoder has been down for 30 s, just after its publisher has restarted. It must play
once the channel goes on, but stands still. Control: that does not restart. Takes 3 minutes."""

import http.server
import itertools

from rig import *

NPM = SRC / "target/npm/node_modules"
PAGE = b"""<video muted autoplay></video><script src="/dash.js"></script><script>
const video = document.querySelector("video"), player = dashjs.MediaPlayer().create();
player.updateSettings({ streaming: { utcSynchronization: { enabled: false } } });
player.initialize(video, null, true);
player.clearDefaultUTCTimingSources();
fetch("/go").then(() => player.attachSource(location.hash.slice(1)));
setInterval(() => fetch("/frames/" + video.getVideoPlaybackQuality().totalVideoFrames), 500);
</script>"""
FPS = 10
FILES = {"/": PAGE, "/dash.js": (NPM / "dashjs/dist/modern/umd/dash.all.min.js").read_bytes()}
ports = itertools.count(9400)
frames = None
go = threading.Event()


class Site(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        global frames
        if self.path.startswith("/frames/"):
            frames = int(self.path.removeprefix("/frames/"))
        elif self.path == "/go":
            go.wait()
        self.send_response(200)
        self.send_header("Content-Type", "text/html" if self.path == "/" else "text/javascript")
        self.end_headers()
        self.wfile.write(FILES.get(self.path, b""))

    def log_message(self, *_):
        pass


def encode():
    feed = f"udp://127.0.0.1:{next(ports)}"
    streams = [f"in={feed},stream={s},init_segment={s}.mp4,segment_template={s}$Number$.m4s" for s in ("video", "audio")]
    options = "--segment_duration 2 --io_block_size 4096 --mpd_output i.mpd --time_shift_buffer_depth 20"
    program = NPM / "shaka-packager/bin" / f"packager-linux-{'arm64' if os.uname().machine == 'aarch64' else 'x64'}"
    packager = spawn([program, *streams, *options.split()], "packager", cwd=source)
    time.sleep(2)
    ffmpeg = (
        f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc2=s=160x90:r={FPS} -re -f lavfi -i sine -c:v libx264 -preset ultrafast"
        f" -tune zerolatency -pix_fmt yuv420p -g {2 * FPS} -c:a aac -f mpegts -muxdelay 0.1 {feed}?pkt_size=1316"
    )
    return [packager, spawn(ffmpeg.split(), "ffmpeg")]


def periods():
    return home.get("/tv/i.mpd")[1].decode().count("<Period")


cluster()
home = box("home", "--slots", 0, "--gateway-origin", "http://127.0.0.1:9300").start()
up(home)
threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", 9300), Site).serve_forever, daemon=True).start()
source = W / "source"
source.mkdir()
encoder = encode()
wait("the first MPD", (source / "i.mpd").exists)
publish = [HC, "publish", source / "i.mpd", "--title", "tv", "--live", "--cluster", C]
publisher = spawn(publish, "publisher")
wait("the channel", periods)
time.sleep(6)
browser = (
    "chromium --headless --no-sandbox --disable-gpu --no-first-run --disable-background-networking --disable-component-update"
    f" --mute-audio --autoplay-policy=no-user-gesture-required --user-data-dir={W / 'profile'}"
)
spawn([*browser.split(), f"http://127.0.0.1:9300/#http://127.0.0.1:{home.port + 4}/tv/i.mpd"], "chromium")
wait("the browser", lambda: frames is not None)

for process in encoder:
    process.kill()
time.sleep(30)
if "control" not in sys.argv:
    publisher.kill()
    spawn(publish, "restarted")
    wait("the restarted publisher", lambda: "/tv/i.mpd" in (W / "logs/restarted.log").read_text())
time.sleep(1)
go.set()
time.sleep(10)
encode()
wait("a second period", lambda: periods() > 1, 60)
time.sleep(25)
before = frames
time.sleep(15)

played_s = (frames - before) / FPS
check(played_s > 5, f"dash.js plays on: {played_s:.0f} s of 15, from 25 s after the channel came back")
done()
