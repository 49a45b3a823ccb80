"""A fetched LL-HLS source passes its token on with EXT-X-DEFINE:QUERYPARAM, as RFC 8216's second edition provides. Players
must get its parts. The publisher asks for each with the variable's name in place of the token, is denied, and the channel
never has low latency. Control: the source writes the token into its URIs itself."""

from live_lib import *

CONTROL = "control" in sys.argv[1:]
TOKEN = "k7Qx92LmZp41VtB8sWc3"
QUERY = f"?token={TOKEN}" if CONTROL else "?token={$token}"

movie = subprocess.run(
    "ffmpeg -v error -f lavfi -i testsrc2=s=64x36:r=10:d=300 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -sc_threshold 0"
    " -movflags empty_moov+default_base_moof+skip_trailer -frag_duration 500000 -f mp4 -".split(),
    check=True,
    capture_output=True,
).stdout
boxes = []
while movie:
    size = int.from_bytes(movie[:4], "big")
    boxes.append(movie[:size])
    movie = movie[size:]
parts = [moof + mdat for moof, mdat in zip(boxes[2::2], boxes[3::2])]  # Four of 0.5 s make a segment.
denied = []


def playlist():
    count = 12 + int((now() - began) * 2)
    first = max(0, count // 4 - 6)
    text = "#EXTM3U\n#EXT-X-VERSION:11\n#EXT-X-TARGETDURATION:2\n" + '#EXT-X-DEFINE:QUERYPARAM="token"\n' * (not CONTROL)
    text += "#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.5\n#EXT-X-PART-INF:PART-TARGET=0.5\n"
    text += f'#EXT-X-MEDIA-SEQUENCE:{first}\n#EXT-X-MAP:URI="init.mp4{QUERY}"\n'
    for n in range(4 * first, count):
        text += f'#EXT-X-PART:DURATION=0.5,URI="p{n}.m4s{QUERY}"' + ",INDEPENDENT=YES" * (n % 4 == 0) + "\n"
        text += f"#EXTINF:2.0,\ns{n // 4}.m4s{QUERY}\n" * (n % 4 == 3)
    return text.encode()


def answer(path):
    name, _, query = path[1:].partition("?")
    if urllib.parse.parse_qs(query).get("token", [""])[0] != TOKEN:
        denied.append(path)
        return 403, b"", {}
    if name == "live.m3u8":
        return 200, playlist(), {}
    if name == "init.mp4":
        return 200, b"".join(boxes[:2]), {}
    n = int(name[1:-4])
    return 200, parts[n] if name[0] == "p" else b"".join(parts[4 * n : 4 * n + 4]), {}


site = "http://127.0.0.1:9300"
cluster()
home = box("home", "--slots", 0, "--gateway-origin", site).start()
up(home)
began = now()
publish(f"{serve(answer)}/live.m3u8?token={TOKEN}", "tv", "--live")
on_air(home, "/tv/live.m3u8")


def has_parts():
    url = "/tv/live.m3u8"
    for _ in range(3):
        status, body, head = home.get(url, {"User-Agent": "Mozilla/5.0", "Origin": site})
        url = urllib.parse.urljoin(url, head.get("location", url))
        if status == 200:
            return b"#EXT-X-PART:" in body


until = now() + 40
while not (held := has_parts()) and now() < until:
    time.sleep(0.5)
say("the source denied", [path for path in denied if path.startswith("/p")][:2], "and the publisher said", notices("tv"))
check(held, "a page's player is offered parts within 40 s")
done()
