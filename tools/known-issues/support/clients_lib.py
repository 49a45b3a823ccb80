"""What the cases about clients share. Taken from gateway/gateway_lib.py and titles/titles_lib.py."""
from rig import *
import array, http.server, itertools, math, re, urllib.parse

CONTROL = "control" in sys.argv[1:]
PKG = W / "pkg"; PKG.mkdir(); FPS = 10; NGINX, SITE = 9200, 9300
NULL = b"\x47\x1f\xff\x10" + b"\xff" * 184
MPV = {"User-Agent": "libmpv"}


def start(*options, cap=400, homes=1):
    """A cluster, and boxes that only play. Returns the origin and the boxes."""
    groups = cluster(cap=cap, start=False); nodes = [n for g in groups for n in g]
    for n in nodes: n.env = {"HEARTHCAST_JAVA_OPTS": os.environ["HEARTHCAST_JAVA_OPTS"] + " -XX:+UseSerialGC -Xmx512m -XX:TieredStopAtLevel=1"}; n.start()
    up(*nodes); boxes = [box(f"home{i}", "--slots", 0, "--cache-gb", 0, "--gateway-origin", f"http://127.0.0.1:{SITE}", *options).start() for i in range(homes)]
    up(*boxes); say("cluster is up"); start.nodes = nodes
    return groups[2][0], *boxes


def ffmpeg(folder, line, live=False):
    d = PKG / folder; d.mkdir(parents=True, exist_ok=True)
    p = spawn(["sh", "-c", "exec ffmpeg -nostdin -y -v error " + line], "ffmpeg", cwd=d)
    if not live and p.wait(): raise RuntimeError(f"ffmpeg failed: {line}")
    return p if live else d


def sources(seconds, size="320x180", fps=FPS, live=False):
    pace = "-re " * live
    return f"{pace}-f lavfi -i testsrc2=s={size}:r={fps}:d={seconds} {pace}-f lavfi -i sine=440:r=48000:d={seconds}"


X264 = f"-c:v libx264 -preset veryfast -threads 1 -pix_fmt yuv420p -g {2 * FPS} -sc_threshold 0 -c:a aac -b:a 48k"


def pad(file, size):
    """Fills a transport stream up to this size with null packets, so that a small picture has a large one's bitrate."""
    body = file.read_bytes(); file.write_bytes(body + NULL * max(0, (size - len(body)) // 188))


def publish(file, title, *flags): return hc("publish", file, "--title", title, *flags, must=True, quiet=True)
def url(home, path): return f"http://127.0.0.1:{home.port + 4}/{path}"
def plain(path): return f"http://127.0.0.1:{NGINX}/{path}"


def nginx():
    """Serves the packages as a web server does."""
    (W / "nginx.conf").write_text(f"""daemon off; master_process off; user root; pid {W}/nginx.pid; error_log {W}/logs/nginx.log; events {{}}
        http {{ access_log {W}/logs/nginx-access.log; {" ".join(f"{k}_temp_path {W}/tmp/{k};" for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))}
        types {{ application/vnd.apple.mpegurl m3u8; application/dash+xml mpd; video/mp2t ts; video/mp4 mp4 m4s; text/vtt vtt; video/webm webm; audio/aac aac; }}
        default_type application/octet-stream;
        server {{ listen 127.0.0.1:{NGINX}; root {PKG}; add_header Access-Control-Allow-Origin * always; add_header Access-Control-Allow-Headers * always;
        add_header Cache-Control no-cache; if ($request_method = OPTIONS) {{ return 204; }} }} }}""")
    spawn(["nginx", "-e", W / "logs/nginx.log", "-c", W / "nginx.conf"], "nginx"); wait("nginx", lambda: get(NGINX, "/")[0])


def line(mbps, *ports):
    """Holds what these TCP ports send to one rate, as a home's line would."""
    if not hasattr(line, "made"):
        line.made = True
        for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb"): subprocess.run(command.split(), check=True)
    subprocess.run(f"tc class replace dev lo parent 1: classid 1:10 htb rate {mbps}mbit quantum 1500".split(), check=True)
    for port in ports: nft(f"table ip line {{ chain o {{ type filter hook output priority 0; tcp sport {port} meta priority set 0x10010; }}; }}")


def follow(home, path, headers={}):
    """One request with its redirects. Returns the status, the body, the headers and the last URL."""
    for _ in range(10):
        status, body, head = get(home.port + 4, path, headers, 60)
        if status not in (302, 307): break
        path = urllib.parse.urljoin(path, head["location"])
    return status, body, head, path


def links(home, path, headers={}):
    status, body, _, path = follow(home, path, headers)
    if status != 200: raise RuntimeError(f"{path}: {status} {body[:100]}")
    return [urllib.parse.urljoin(path, l) for l in body.decode().splitlines() if l and l[0] != "#"]


_shown = itertools.count()
class Show:
    """One desktop player with its default network settings. It writes out its pictures and its sound (8 kHz, mono)."""
    def __init__(s, player, url, *more):
        s.player, s.name = player, f"{player}-{next(_shown)}"; s.dir = W / "shown" / s.name; s.dir.mkdir(parents=True); s.dir.chmod(0o777)
        s.out, s.wav, s.began = s.dir / "frames", s.dir / "sound", now()
        gst = lambda bin: ["gst-launch-1.0", "-q", bin, f"uri={url}", *more,
            f"audio-sink=audioconvert ! audioresample ! audio/x-raw,format=S16LE,rate=8000,channels=1 ! filesink sync=true location={s.wav}",
            f"video-sink=videoconvert ! videoscale ! video/x-raw,format=GRAY8,width=32,height=16 ! filesink sync=true buffer-mode=2 location={s.out}"]
        args = {"ffmpeg": ["ffmpeg", "-nostdin", "-v", "warning", *more, "-i", url, "-an", "-sn", "-vsync", "passthrough", "-s", "32x16", "-pix_fmt", "gray", "-f", "rawvideo", s.out,
                           "-vn", "-sn", "-ar", 8000, "-ac", 1, "-f", "s16le", s.wav],
            "mpv": ["mpv", "--no-config", "--quiet", "--ytdl=no", "--framedrop=no", "--vo=image", f"--vo-image-outdir={s.dir}", "--ao=pcm", f"--ao-pcm-file={s.wav}",
                    "--ao-pcm-waveheader=no", "--audio-samplerate=8000", "--audio-channels=mono", "--audio-format=s16", *more, url],
            "vlc": ["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "vlc", "-I", "dummy", "-v", "--play-and-exit", "--aout=afile", f"--audiofile-file={s.wav}",
                    "--no-audiofile-wav", "--audiofile-channels=1", "--vout=yuv", f"--yuv-file={s.out}", "--no-drop-late-frames", "--no-skip-frames", "--no-video-title-show", *more, url],
            "gst": gst("playbin"), "gst3": gst("playbin3")}[player]
        s.p = spawn(args, s.name, stdin=subprocess.DEVNULL, env={**os.environ, "HOME": str(s.dir), "GST_REGISTRY": str(W / "gst.bin")})
    def frames(s):
        if s.player == "mpv": return len(list(s.dir.glob("*.jpg")))
        data = s.out.read_bytes() if s.out.exists() else b""
        return len(set(data.split(b"FRAME\n")[1:])) if s.player == "vlc" else len(data) // 512  # VLC draws a picture again while it waits
    def heights(s):
        """Of each picture that mpv showed, from its JPEG's frame header."""
        return [int.from_bytes(re.search(rb"(?s)\xff\xc0\x00\x11\x08(..)", f.read_bytes())[1], "big") for f in sorted(s.dir.glob("*.jpg"))]
    def sound(s):
        data = s.wav.read_bytes() if s.wav.exists() else b""; return array.array("h", data[:len(data) // 2 * 2])
    def seconds(s): return round(len(s.sound()) / (48000 if s.player == "vlc" else 8000), 1)
    def end(s, limit):
        try: s.status = s.p.wait(max(0, s.began + limit - now()))
        except subprocess.TimeoutExpired: s.p.kill(); s.p.wait(); s.status = "still running"
        return s
    def said(s): return (W / "logs" / f"{s.name}.log").read_text(errors="replace")
    def __str__(s): return f"{s.frames()} pictures, {s.seconds()} s of sound, exit {s.status}"


def library(source, *args, log="app"):
    """Starts a Java program on the library's jars, as docs/library.md does."""
    build = max((SRC / "target/builds").iterdir(), key=lambda p: p.stat().st_mtime)
    name = re.search(r"public (?:final )?class (\w+)", source).group(1); (W / f"{name}.java").write_text(source)
    return spawn([build / "runtime/bin/java", f"@{build}/jvm/required.options", f"-Djava.io.tmpdir={W}/tmp", "-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC",
                  "-cp", f"{build}/library/lib/*", W / f"{name}.java", *args], log)
def printed(log="app"): return (W / "logs" / f"{log}.log").read_text(errors="replace")


NPM = SRC / "target/npm/node_modules"  # npm install --prefix target/npm dashjs@5.2.1 hls.js@1.7.5 shaka-player@5.3.8 video.js@8
class Page:
    """Chromium with one player: "dash", "hls", "shaka", "video" (Video.js) or "own". SETTINGS are the player's. STATE is its latest report."""
    states, orders = {}, {}
    SCRIPTS = {"/dash.js": "dashjs/dist/modern/umd/dash.all.min.js", "/hls.js": "hls.js/dist/hls.min.js",
               "/shaka.js": "shaka-player/dist/shaka-player.compiled.js", "/video.js": "video.js/dist/video.min.js"}
    HTML = b"""<video muted autoplay></video><script>
        const [name, kind, url, settings] = JSON.parse(decodeURIComponent(location.hash.slice(1))), video = document.querySelector("video"), errors = []; let p;
        const script = Object.assign(document.createElement("script"), { src: `/${kind}.js`, onload() {
            if (kind == "own") video.src = url;
            if (kind.startsWith("hls")) { p = new Hls(settings); p.on(Hls.Events.ERROR, (_, e) => errors.push(e.details + (e.fatal ? "!" : ""))); p.loadSource(url); p.attachMedia(video); }
            if (kind == "shaka") {
                shaka.polyfill.installAll(); p = new shaka.Player(); p.configure(settings); p.addEventListener("error", e => errors.push(`${e.detail.code} ${e.detail.data}`.slice(0, 120)));
                p.attach(video).then(() => p.load(url)).catch(e => errors.push(e.code));
            }
            if (kind == "video") { p = videojs(video, { width: 1280, height: 720 }); p.on("error", () => errors.push(p.error().message)); p.src({ src: url, type: "application/x-mpegURL" }); }
            if (kind == "dash") {
                p = dashjs.MediaPlayer().create(); p.updateSettings({ streaming: { utcSynchronization: { enabled: false }, ...settings } });
                p.on("error", e => errors.push(String(e.error.message).slice(0, 80))); p.initialize(video, null, true); p.clearDefaultUTCTimingSources(); p.attachSource(url);
            } } });
        document.head.append(script); const faults = []; video.addEventListener("error", () => faults.push(video.error?.message.slice(0, 100)));
        setInterval(() => fetch("/" + name, { method: "POST", body: JSON.stringify({ frames: video.getVideoPlaybackQuality().totalVideoFrames, time: +video.currentTime.toFixed(1),
            height: video.videoHeight, sound: video.webkitAudioDecodedByteCount, ended: video.ended, faults, errors: errors.slice(-3),
            bandwidth: (p?.getVariantTracks?.().find(one => one.active)?.bandwidth ?? p?.levels?.[p.loadLevel]?.bitrate ?? p?.tech_?.vhs?.playlists.media()?.attributes.BANDWIDTH) }) })
            .then(answer => answer.text()).then(order => eval(order)), 500);</script>"""
    class Site(http.server.BaseHTTPRequestHandler):
        def do_GET(s):
            s.send_response(200); s.send_header("Content-Type", "text/html" if s.path == "/" else "text/javascript"); s.end_headers()
            s.wfile.write(Page.HTML if s.path == "/" else (NPM / Page.SCRIPTS[s.path]).read_bytes() if s.path in Page.SCRIPTS else b"")
        def do_POST(s):
            Page.states[s.path[1:]] = json.loads(s.rfile.read(int(s.headers["Content-Length"])))
            s.send_response(200); s.end_headers(); s.wfile.write(Page.orders.pop(s.path[1:], "").encode())
        def log_message(*_): pass
    def __init__(s, kind, url, settings={}):
        if not hasattr(Page, "site"): Page.site = http.server.ThreadingHTTPServer(("127.0.0.1", SITE), Page.Site); threading.Thread(target=Page.site.serve_forever, daemon=True).start()
        s.name = f"{kind}-{next(_shown)}"
        s.p = spawn([*"chromium --headless --no-sandbox --disable-gpu --no-first-run --no-proxy-server --disable-background-networking --disable-component-update --mute-audio".split(),
            "--autoplay-policy=no-user-gesture-required", f"--user-data-dir={W}/tmp/{s.name}",
            f"http://127.0.0.1:{SITE}/#" + urllib.parse.quote(json.dumps([s.name, kind, url, settings]))], s.name)
    @property
    def state(s): return Page.states.get(s.name, {})
    def frames(s): return s.state.get("frames", 0)
    def do(s, script): Page.orders[s.name] = script
    def close(s): s.p.terminate(); s.p.wait()


class Store:
    """A web server on loopback with ranges. `files` maps a path, or a path with its query, to bytes.
    `hook(handler)` may delay a request, or answer it by itself and return True."""

    def __init__(s, port, files, hook=None):
        s.files, s.hook, s.log, s.url = files, hook, [], f"http://127.0.0.1:{port}"

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            def log_message(h, *a): pass
            def handle(h):
                try: super().handle()
                except OSError: pass
            def reply(h, status, body, headers={}):
                h.send_response(status); h.send_header("Content-Length", len(body))
                for k, v in headers.items(): h.send_header(k, v)
                h.end_headers(); h.wfile.write(body); return True
            def is_probe(h): return h.headers.get("Range") == "bytes=0-511"  # how publish asks for a size
            def do_GET(h):
                s.log.append((h.path, h.headers.get("Range")))
                if s.hook and s.hook(h): return
                body = s.files.get(h.path, s.files.get(h.path.split("?")[0]))
                if body is None: return h.reply(404, b"")
                tag = {"ETag": f'"{sha(body)[:16]}"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
                m = re.fullmatch(r"bytes=(\d+)-(\d+)", h.headers.get("Range", ""))
                if not m: return h.reply(200, body, tag)
                a, b = int(m[1]), min(int(m[2]), len(body) - 1)
                if a >= len(body): return h.reply(416, b"")
                h.reply(206, body[a:b + 1], {"Content-Range": f"bytes {a}-{b}/{len(body)}", **tag})

        class Server(http.server.ThreadingHTTPServer): request_queue_size = 512
        s.server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=s.server.serve_forever, daemon=True).start()


def noise(seed, size): return random.Random(seed).randbytes(size)


def playlist(uris, head=""):
    return ("#EXTM3U\n#EXT-X-VERSION:8\n#EXT-X-TARGETDURATION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n" + head
            + "".join(f"#EXTINF:4.0,\n{u}\n" for u in uris) + "#EXT-X-ENDLIST\n").encode()


def web_package(folder, n, size, seed="film"):
    """The files of one media playlist, for a Store."""
    files = {f"{folder}/s{i}.ts": noise(f"{seed}{i}", size) for i in range(n)}
    return files | {f"{folder}/i.m3u8": playlist(f"s{i}.ts" for i in range(n))}


def write(folder, files):
    for name, body in files.items():
        path = folder / name.lstrip("/"); path.parent.mkdir(parents=True, exist_ok=True); path.write_bytes(body)
    return folder


def play(home, path, headers={}, tries=3):
    """A GET at the gateway that follows its redirects, and asks again after a 503. Returns status and body."""
    for left in range(tries, 0, -1):
        url = path
        for _ in range(20):
            status, body, head = home.get(url, headers)
            if status not in (302, 307): break
            url = head["location"]
        if status != 503 or left == 1: return status, body
        time.sleep(1)


def uris(base, text):
    """The URI lines of a playlist, resolved."""
    return [urllib.parse.urljoin(base, l) for l in text.decode().splitlines() if l and not l.startswith("#")]


def start_publish(*args, log="publish"): return spawn([HC, "publish", *args, "--cluster", C], log)
def editions(*opts): return [l.split(None, 5) for l in hc("titles", *opts, quiet=True, must=True).stdout.splitlines()[1:]]
def edition(name): return next((int(r[0]) for r in editions() if r[5] == name), None)
def health(node): return get(node.port + 2, "/health", timeout=3)[:2]
