"""Shared by these cases: nginx, ffmpeg's test picture, Shaka Packager, and a player that keeps what it fetches."""
import re, urllib.parse, xml.etree.ElementTree as ET
from rig import *
CONTROL = "control" in sys.argv; WWW = W / "www"; WWW.mkdir(); join = urllib.parse.urljoin
PACKAGER = os.environ.get("PACKAGER", str(SRC / "target/npm/node_modules/shaka-packager/bin/packager-linux-x64"))
FFMPEG = "ffmpeg -nostdin -v error -y"; PICTURE = "-f lavfi -i testsrc2=s=320x180:r=25"; H264 = "-c:v libx264 -preset ultrafast -threads 1 -g 25"
def sh(folder, command): folder.mkdir(parents=True, exist_ok=True); subprocess.run(command, shell=True, cwd=folder, check=True, capture_output=True)
def start(folder, command, **kw): folder.mkdir(parents=True, exist_ok=True); return spawn(["sh", "-c", "exec " + command], "encoder-" + folder.name, cwd=folder, **kw)
def nginx(*servers):
    """Serves WWW on ports 9000 and up, one for each text of directives."""
    temp = "".join(f"{k}_temp_path {W}/tmp;" for k in ("client_body", "proxy", "fastcgi", "uwsgi", "scgi"))
    (W / "nginx.conf").write_text(f"daemon off; master_process off; pid {W}/nginx.pid; events {{}} http {{ access_log {W}/logs/access.log; {temp} root {WWW};"
        + "".join(f"server {{ listen 127.0.0.1:{9000 + i}; {text} }}" for i, text in enumerate(servers or [""])) + "}")
    spawn(["nginx", "-c", W / "nginx.conf"], "nginx"); wait("nginx", lambda: get(9000, "/")[0], 10); return "http://127.0.0.1:9000"
def stage(): servers = cluster(); home = viewer("home").start(); up(home); return servers, home
def live(source, title, *flags, exe=HC): return spawn([exe, "publish", source, "--title", title, "--live", *flags, "--cluster", C], title)
def logged(name): return (W / "logs" / f"{name}.log").read_text()
def ask(home, path, headers={}):
    for _ in range(6):
        status, body, head = home.get(path, headers)
        if status == 307: path = join(path, head["location"])
        elif status == 503: time.sleep(.3)
        else: break
    return status, body
def text_of(home, path): return wait(path, lambda: (r := ask(home, path))[0] == 200 and r[1].decode(), 40)
def listed(path, text):
    """The URIs of a playlist, or of an MPD whose templates have timelines."""
    if not text.startswith("<"): return [join(path, l) for l in re.sub(r"#EXT-X-GAP\n(#.*\n)*.*", "", text).splitlines() if l and l[0] != "#"]
    return [join(path, t.get("media").replace("$Time$", str(int(s.get("t")) + i * int(s.get("d")))))
        for t in ET.fromstring(text).findall(".//{*}SegmentTemplate") for s in t.findall(".//{*}S") for i in range(int(s.get("r", 0)) + 1)]
class Player:
    """Reloads a live manifest, and fetches each segment once BEHIND more are listed. GOT has each one's time of listing and its bytes."""
    def __init__(s, home, path, behind=0): s.got, s.text, s.on = {}, "", True; threading.Thread(target=s.run, args=(home, path, behind), daemon=True).start()
    def run(s, home, path, behind):
        while s.on:
            status, body = ask(home, path); at = now()
            if status == 200:
                s.text = body.decode(); uris = listed(path, s.text)
                for uri in uris[:max(0, len(uris) - behind)]:
                    if uri not in s.got and (r := ask(home, uri))[0] == 200: s.got[uri] = (at, r[1])
            time.sleep(.25)
