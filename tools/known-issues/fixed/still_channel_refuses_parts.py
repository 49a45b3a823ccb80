"""A low-latency channel's publisher dies. 50 s later, a page in another home asks for the parts that the top rung lists.
They must play, since their segments do. The gateway asks only for the parts themselves, which origins have forgotten,
and gives 503 after 7 s. Control: the page asks 5 s after the publisher died."""

import concurrent.futures

from live_lib import *

CONTROL = "control" in sys.argv[1:]
PAGE = {"User-Agent": "Mozilla/5.0", "Origin": "http://127.0.0.1:9300"}


def encode(size):
    """An initialisation, and parts of 0.5 s. Four make a segment."""
    movie = subprocess.run(
        f"ffmpeg -v error -f lavfi -i testsrc2=s={size}:r=10:d=300 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -sc_threshold 0"
        " -movflags empty_moov+default_base_moof+skip_trailer -frag_duration 500000 -f mp4 -".split(),
        check=True,
        capture_output=True,
    ).stdout
    boxes = []
    while movie:
        length = int.from_bytes(movie[:4], "big")
        boxes.append(movie[:length])
        movie = movie[length:]
    return b"".join(boxes[:2]), [moof + mdat for moof, mdat in zip(boxes[2::2], boxes[3::2])]


rungs = {"low": encode("64x36"), "top": encode("128x72")}
LADDER = """#EXTM3U
#EXT-X-STREAM-INF:BANDWIDTH=80000,RESOLUTION=64x36,CODECS="avc1.42c01e"
low/live.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=220000,RESOLUTION=128x72,CODECS="avc1.42c01e"
top/live.m3u8
"""


def playlist():
    count = 12 + int((now() - began) * 2)
    first = max(0, count // 4 - 40)
    text = "#EXTM3U\n#EXT-X-VERSION:6\n#EXT-X-TARGETDURATION:2\n#EXT-X-SERVER-CONTROL:PART-HOLD-BACK=1.5\n"
    text += f'#EXT-X-PART-INF:PART-TARGET=0.5\n#EXT-X-MEDIA-SEQUENCE:{first}\n#EXT-X-MAP:URI="init.mp4"\n'
    for n in range(4 * first, count):
        if n // 4 >= count // 4 - 3:
            text += f'#EXT-X-PART:DURATION=0.5,URI="p{n}.m4s"' + ",INDEPENDENT=YES" * (n % 4 == 0) + "\n"
        text += f"#EXTINF:2.0,\ns{n // 4}.m4s\n" * (n % 4 == 3)
    return text.encode()


def answer(path):
    if path == "/master.m3u8":
        return 200, LADDER.encode(), {}
    _, rung, name = path.split("/")
    init, parts = rungs[rung]
    if name in ("live.m3u8", "init.mp4"):
        return 200, init if name == "init.mp4" else playlist(), {}
    n = int(name[1:-4])
    return 200, parts[n] if name[0] == "p" else b"".join(parts[4 * n : 4 * n + 4]), {}


def fetch(home, url):
    """With its redirects. Returns the status, the body and the last URL."""
    for _ in range(10):
        status, body, head = home.get(url, PAGE)
        if "location" not in head:
            break
        url = urllib.parse.urljoin(url, head["location"])
    return status, body, url


def parted(home):
    """The URLs of the parts that are listed for whole segments, by segment."""
    status, body, url = fetch(home, "/tv/top/live.m3u8")
    entries = body.decode().split("#EXTINF")[:-1] if status == 200 else []
    uris = [re.findall('#EXT-X-PART:.*?URI="(.*?)"', entry) for entry in entries]
    return [[urllib.parse.urljoin(url, uri) for uri in own] for own in uris if own]


def play(part):
    asked = now()
    status, body, _ = fetch(second, part)
    say(part.split("?")[0], "gave", status, f"after {now() - asked:.1f} s")
    return status if status != 200 or body in rungs["top"][1] else "other bytes"


cluster()
first, second = (box(name, "--slots", 0, "--gateway-origin", PAGE["Origin"]).start() for name in ("first", "second"))
up(first, second, *(box(f"lender{i}").start() for i in range(3)))
began = now()
publisher = publish(f"{serve(answer)}/master.m3u8", "tv", "--live", "--public-urls", "--expect", 50)
wait("low latency", lambda: len(parted(first)) >= 3, 90)
time.sleep(6)
publisher.kill()
time.sleep(5 if CONTROL else 50)

listed = sum(wait("a playlist with parts", lambda: parted(second), 30)[-3:], [])
with concurrent.futures.ThreadPoolExecutor(6) as connections:  # As many as a browser has.
    answers = list(connections.map(play, listed))
check(all(status == 200 for status in answers), f"listed parts play: they gave {answers}")
done()
