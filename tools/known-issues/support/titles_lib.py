"""What the cases on titles share: a web server for packages, and a player that follows playlists through a gateway."""

from rig import *
import contextlib, http.server, re, socket, urllib.parse

CONTROL = "control" in sys.argv[1:]


class Store:
    """A web server on loopback with ranges. `files` maps a path, or a path with its query, to bytes.
    `hook(handler)` may delay a request, or answer it by itself and return True."""

    def __init__(s, port, files, hook=None):
        s.files, s.hook, s.log, s.url = files, hook, [], f"http://127.0.0.1:{port}"

        class Handler(http.server.BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"

            def log_message(h, *a):
                pass

            def handle(h):
                try:
                    super().handle()
                except OSError:
                    pass

            def reply(h, status, body, headers={}):
                h.send_response(status)
                h.send_header("Content-Length", len(body))
                for k, v in headers.items():
                    h.send_header(k, v)
                h.end_headers()
                h.wfile.write(body)
                return True

            def is_probe(h):
                return h.headers.get("Range") == "bytes=0-511"  # how publish asks for a size

            def do_GET(h):
                s.log.append((h.path, h.headers.get("Range")))
                if s.hook and s.hook(h):
                    return
                body = s.files.get(h.path, s.files.get(h.path.split("?")[0]))
                if body is None:
                    return h.reply(404, b"")
                tag = {"ETag": f'"{sha(body)[:16]}"', "Last-Modified": "Mon, 01 Jan 2024 00:00:00 GMT"}
                m = re.fullmatch(r"bytes=(\d+)-(\d+)", h.headers.get("Range", ""))
                if not m:
                    return h.reply(200, body, tag)
                a, b = int(m[1]), min(int(m[2]), len(body) - 1)
                if a >= len(body):
                    return h.reply(416, b"")
                h.reply(206, body[a : b + 1], {"Content-Range": f"bytes {a}-{b}/{len(body)}", **tag})

        class Server(http.server.ThreadingHTTPServer):
            request_queue_size = 512

        s.server = Server(("127.0.0.1", port), Handler)
        threading.Thread(target=s.server.serve_forever, daemon=True).start()


def noise(seed, size):
    return random.Random(seed).randbytes(size)


def playlist(uris, head=""):
    return (
        "#EXTM3U\n#EXT-X-VERSION:8\n#EXT-X-TARGETDURATION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n"
        + head
        + "".join(f"#EXTINF:4.0,\n{u}\n" for u in uris)
        + "#EXT-X-ENDLIST\n"
    ).encode()


def web_package(folder, n, size, seed="film"):
    """The files of one media playlist, for a Store."""
    files = {f"{folder}/s{i}.ts": noise(f"{seed}{i}", size) for i in range(n)}
    return files | {f"{folder}/i.m3u8": playlist(f"s{i}.ts" for i in range(n))}


def write(folder, files):
    for name, body in files.items():
        path = folder / name.lstrip("/")
        path.parent.mkdir(parents=True, exist_ok=True)
        path.write_bytes(body)
    return folder


def play(home, path, headers={}, tries=3):
    """A GET at the gateway that follows its redirects, and asks again after a 503. Returns status and body."""
    for left in range(tries, 0, -1):
        url = path
        for _ in range(20):
            status, body, head = home.get(url, headers)
            if status not in (302, 307):
                break
            url = head["location"]
        if status != 503 or left == 1:
            return status, body
        time.sleep(1)


def uris(base, text):
    """The URI lines of a playlist, resolved."""
    return [urllib.parse.urljoin(base, l) for l in text.decode().splitlines() if l and not l.startswith("#")]


def start_publish(*args, log="publish"):
    return spawn([HC, "publish", *args, "--cluster", C], log)


def editions(*opts):
    return [l.split(None, 5) for l in hc("titles", *opts, quiet=True, must=True).stdout.splitlines()[1:]]


def edition(name):
    return next((int(r[0]) for r in editions() if r[5] == name), None)


def health(node):
    return get(node.port + 2, "/health", timeout=3)[:2]


def stored(origin, title):
    return sorted(p for p in (origin.data / "segments" / str(title)).glob("[0-9]*/[0-9]*"))


class Line:
    """The publisher's line to the origins: a TCP proxy for each, sharing one rate in each direction.
    `folder` is a copy of the cluster's folder that leads through it."""

    def __init__(s, origins, bytes_per_s):
        s.rate, s.is_cut, s.sockets, s.free, s.sent, s.lock = bytes_per_s, False, [], [0, 0], 0, threading.Lock()
        s.folder = W / "publisher"
        shutil.copytree(C, s.folder, ignore=shutil.ignore_patterns("data"))
        text = (s.folder / "cluster.toml").read_text()
        for o in origins:
            text = text.replace(f"admin_port = {o.port + 1}", f"admin_port = {o.port + 2001}")
            threading.Thread(target=s.accept, args=(socket.create_server(("127.0.0.1", o.port + 2001)), o.port + 1), daemon=True).start()
        (s.folder / "cluster.toml").write_text(text)

    def accept(s, server, port):
        while True:
            near = server.accept()[0]
            if s.is_cut:
                near.close()
                continue
            far = socket.create_connection(("127.0.0.1", port))
            s.sockets += [near, far]
            for args in ((near, far, 0), (far, near, 1)):
                threading.Thread(target=s.copy, args=args, daemon=True).start()

    def copy(s, source, sink, way):
        with contextlib.suppress(OSError):
            while data := source.recv(4096):
                with s.lock:
                    due = s.free[way] = max(s.free[way], now()) + len(data) / s.rate
                    s.sent += len(data) * (way == 0)
                time.sleep(max(0, due - now()))
                sink.sendall(data)
        for one in (source, sink):
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)

    def cut(s, seconds):
        s.is_cut = True
        for one in s.sockets:
            with contextlib.suppress(OSError):
                one.shutdown(socket.SHUT_RDWR)
        time.sleep(seconds)
        s.is_cut = False


def said(log="publish"):
    """What a publish printed, without its progress."""
    return [l for l in (W / "logs" / f"{log}.log").read_text().splitlines() if not l.startswith("[")]
