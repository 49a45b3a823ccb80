"""Shared by the key and upgrade cases: a folder for each host, a live encoder, and the earlier releases."""

from rig import *
import rig


def folder(name, *patterns):
    """A host's own cluster folder: cluster.toml, join.json and the files named, as in docs/deployment.md."""
    d = W / "hosts" / name
    (d / "keys").mkdir(parents=True)
    give(d, "cluster.toml", "join.json", *patterns)
    return d


def give(d, *patterns):
    for pattern in patterns:
        for f in C.glob(pattern):
            to = d / f.relative_to(C)
            if f.is_dir():
                shutil.copytree(f, to)
            else:
                shutil.copy2(f, str(to) + ".part")
                os.replace(str(to) + ".part", to)


def own_folders(*groups):
    """Moves each server, not yet started, to a folder of its own."""
    for n in (n for g in groups for n in g):
        extra = ["keys/master.key", "keys/directory*.key"] if n.name.startswith("control") else []
        n.home = folder(n.name, "keys/server.*", "keys/admin.sha256", f"data/{n.name}", *extra)
        n.args = [n.home if a == C else n.home / "data" / n.name if a == n.data else a for a in n.args]
        n.data = n.home / "data" / n.name


def hc_in(d, *a, exe=None, quiet=False, timeout=200):
    r = subprocess.run([exe or HC, *map(str, a), "--cluster", str(d)], capture_output=True, text=True, timeout=timeout)
    if not quiet:
        say(
            f"{d.name}$",
            *[str(x).replace(str(W) + "/", "") for x in a],
            "-> rc",
            r.returncode,
            repr((r.stdout + r.stderr).replace(str(W) + "/", "")[-500:]),
        )
    return r


class Encoder:
    """Writes a live playlist with a sliding window, and remembers each segment's hash."""

    def __init__(s, name, seconds=2, size=100_000):
        s.dir = W / "enc" / name
        s.dir.mkdir(parents=True)
        s.playlist = s.dir / "live.m3u8"
        s.name, s.seconds, s.size, s.n, s.hashes, s.on = name, seconds, size, 0, {}, True
        for _ in range(3):
            s.step()
        threading.Thread(target=s.run, daemon=True).start()

    def step(s):
        b = random.Random(f"{s.name}{s.n}").randbytes(s.size)
        (s.dir / f"s{s.n}.ts").write_bytes(b)
        s.hashes[f"s{s.n}.ts"] = sha(b)
        s.n += 1
        first = max(0, s.n - 6)
        text = f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:{s.seconds}\n#EXT-X-MEDIA-SEQUENCE:{first}\n"
        (s.dir / "next").write_text(text + "".join(f"#EXTINF:{s.seconds}.0,\ns{i}.ts\n" for i in range(first, s.n)))
        os.replace(s.dir / "next", s.playlist)

    def run(s):
        while s.on:
            time.sleep(s.seconds)
            s.step()

    def publish(s, d=None, *options, exe=None):
        return spawn([exe or HC, "publish", s.playlist, "--title", s.name, "--live", *options, "--cluster", d or C], f"publish-{s.name}")

    def behind(s, home):
        """How many segments the newest one that the home can play is behind the encoder, or why there is none."""
        status, body, _ = home.get(f"/{s.name}/live.m3u8")
        if status != 200:
            return f"playlist {status} {body[:70]}"
        last = [l for l in body.decode().splitlines() if l and l[0] != "#"][-1]
        n = s.n
        status, body, _ = home.get(f"/{s.name}/{last}")
        name = last.split("?")[0].rsplit("/", 1)[-1]
        if status != 200:
            return f"{last} {status} {body[:70]}"
        return n - 1 - int(name[1:-3]) if sha(body) == s.hashes[name] else "WRONG BYTES"


def plays(home, want, most=None):
    """Counts the answers to one request for each segment."""
    seen = collections.Counter()
    for path in list(want)[:most]:
        status, body, headers = home.get(path)
        seen["right" if status == 200 and sha(body) == want[path] else f"{status} {body[:60] if status != 200 else 'WRONG BYTES'}"] += 1
    return dict(seen)


def release(commit):
    """The launcher of an earlier release: from $HEARTHCAST_RELEASES/COMMIT if that is set, or else built from this repository."""
    if os.environ.get("HEARTHCAST_RELEASES"):
        return os.path.join(os.environ["HEARTHCAST_RELEASES"], commit, "hearthcast")
    subprocess.run(f"git clone -q {SRC} {W}/{commit} && git -C {W}/{commit} checkout -q {commit}", shell=True, check=True)
    return str(W / commit / "hearthcast")


def https(port, path, body, token=None):
    """One POST to a server's TLS port."""
    import ssl

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname = False
    context.load_verify_locations(C / "keys/authority.pem")
    c = http.client.HTTPSConnection("127.0.0.1", port, context=context, timeout=20)
    try:
        c.request("POST", path, json.dumps(body), {"Authorization": "Bearer " + token} if token else {})
        r = c.getresponse()
        text = r.read()
        if r.status != 200:
            raise RuntimeError(f"{path}: {r.status} {text}")
        return json.loads(text)
    finally:
        c.close()


def masters(server):
    """The master keys in a server's data folder, by epoch, and the epoch in use."""
    import base64, gzip

    for part in json.loads((server.data / "directory.json").read_text())["parts"].values():
        raw = base64.b64decode(part)
        if raw[:2] == b"\x1f\x8b":
            raw = gzip.decompress(raw)
        if b'"masters"' in raw:
            keys = json.loads(raw)["keys"]
            return keys["masters"], str(keys["epoch"])
    raise RuntimeError("no settings in directory.json")
