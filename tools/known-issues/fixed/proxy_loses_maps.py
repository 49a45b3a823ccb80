"""A page plays an fMP4 title that has a fallback, through nginx on port 8080 with Debian's usual proxy headers. Every URL that its
playlist lists must play. The gateway makes the map's URL absolute from the Host header, which has lost its port, so the map
cannot be had. Control: the title has no fallback."""

from live_lib import *

CONTROL = "control" in sys.argv[1:]
PAGE = {"User-Agent": "Mozilla/5.0", "Origin": "http://127.0.0.1:9300"}

film = W / "film"
film.mkdir()
subprocess.run(
    "ffmpeg -v error -f lavfi -i testsrc2=s=64x36:r=10:d=6 -c:v libx264 -pix_fmt yuv420p -g 20 -f hls -hls_time 2"
    " -hls_playlist_type vod -hls_segment_type fmp4 film.m3u8".split(),
    cwd=film,
    check=True,
)
cdn = serve(lambda path: (200, (film / Path(path).name).read_bytes(), {"Access-Control-Allow-Origin": "*"}))
cluster()
home = box("home", "--slots", 0, "--gateway-origin", PAGE["Origin"]).start()
up(home)
hc("publish", film / "film.m3u8", "--title", "film", must=True, quiet=True)
if not CONTROL:
    hc("set", "--title", "film", "--fallback", f"{cdn}/film.m3u8", must=True)
    time.sleep(5)

(W / "nginx.conf").write_text(f"""
daemon off; master_process off; pid {W}/nginx.pid; events {{}}
http {{ access_log off; server {{ listen 127.0.0.1:8080; location / {{
    proxy_pass http://127.0.0.1:{home.port + 4};
    proxy_http_version 1.1;
    proxy_set_header Host $host;
    proxy_set_header X-Forwarded-For $proxy_add_x_forwarded_for;
    proxy_set_header X-Forwarded-Proto $scheme;
}} }} }}""")
spawn(["nginx", "-e", "stderr", "-c", W / "nginx.conf"], "nginx")


def fetch(url):
    """As a browser does, with redirects. Returns the status, the body and the last URL."""
    for _ in range(5):
        at = urllib.parse.urlsplit(url)
        status, body, head = get(at.port or 80, f"{at.path}?{at.query}".rstrip("?"), PAGE | {"Host": at.netloc})
        if "location" not in head:
            break
        url = urllib.parse.urljoin(url, head["location"])
    return status, body, url


_, text, url = wait("the playlist", lambda: (got := fetch("http://localhost:8080/film/film.m3u8"))[0] == 200 and got)
first = parse(text.decode())[0]
if fetch(urllib.parse.urljoin(url, first["uri"]))[0] != 200:
    raise RuntimeError("no segment comes through the proxy")
map_url = urllib.parse.urljoin(url, re.search('URI="(.*?)"', first["MAP"])[1])
status, body, _ = fetch(map_url)
check(body == (film / "init.mp4").read_bytes(), f"the listed map plays: {map_url} gave {status or body.decode()}")
done()
