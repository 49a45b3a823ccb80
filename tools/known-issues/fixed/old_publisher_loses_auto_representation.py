"""Homes are upgraded before publishers, as the changelog says. A page plays the automatic representation of a live MPD from a
publisher of 0.7.0, and the lower rung's timestamps slip by 0.1 s. The running period must keep its representations, as it does
at a home of 0.7.0. Control: the publisher is of this release. HEARTHCAST_070 names a built checkout of 0.7.0."""

from live_lib import *

CONTROL = "control" in sys.argv[1:]
OLD = str(Path(os.environ["HEARTHCAST_070"], "hearthcast"))
PAGE = {"User-Agent": "Mozilla/5.0", "Origin": "http://127.0.0.1:9300"}


def encode(size):
    """An initialisation, and then segments of 2 s."""
    movie = subprocess.run(
        f"ffmpeg -v error -f lavfi -i testsrc2=s={size}:r=10:d=300 -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 20 -sc_threshold 0"
        " -video_track_timescale 1000 -movflags empty_moov+default_base_moof+skip_trailer+frag_keyframe -f mp4 -".split(),
        check=True,
        capture_output=True,
    ).stdout
    boxes = []
    while movie:
        length = int.from_bytes(movie[:4], "big")
        boxes.append(movie[:length])
        movie = movie[length:]
    return [first + second for first, second in zip(boxes[::2], boxes[1::2])]


rungs = [encode("64x36"), encode("128x72")]
has_slipped = False


def manifest():
    start = time.strftime("%Y-%m-%dT%H:%M:%SZ", time.gmtime(began))
    representations = "".join(
        f'<Representation id="{r}" codecs="avc1.42c01e" bandwidth="{100_000 * (2 * r + 1)}" width="{64 * (r + 1)}" height="{36 * (r + 1)}">'
        f'<SegmentTemplate timescale="1000" duration="2000" startNumber="1" initialization="{r}-0.mp4" media="{r}-$Number$.m4s"/>'
        "</Representation>"
        for r in range(2)
    )
    return (
        '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" type="dynamic" minBufferTime="PT2S"'
        f' availabilityStartTime="{start}" minimumUpdatePeriod="PT2S" timeShiftBufferDepth="PT20S"><Period id="0" start="PT0S">'
        f'<AdaptationSet contentType="video" mimeType="video/mp4" segmentAlignment="true" startWithSAP="1">{representations}'
        "</AdaptationSet></Period></MPD>"
    )


def answer(path):
    if path == "/live.mpd":
        return 200, manifest().encode(), {}
    rung, number = map(int, re.findall(r"\d+", path)[:2])
    body = rungs[rung][number]
    if has_slipped and rung == 0 and number > 0:
        at = body.index(b"tfdt") + 8
        body = body[:at] + (int.from_bytes(body[at : at + 8], "big") + 100).to_bytes(8, "big") + body[at + 8 :]
    return 200, body, {}


def update():
    """The periods and representations of the next MPD, or None."""
    global url
    for _ in range(3):
        status, body, head = home.get(url, PAGE)
        url = urllib.parse.urljoin(url, head.get("location", url))
        if status == 200:
            return {(one["period"], one["rep"]) for one in mpd(body.decode())[1]}


cluster()
home = box("home", "--slots", 0, "--gateway-origin", PAGE["Origin"]).start()
up(home)
began = int(time.time()) - 6
spawn([HC if CONTROL else OLD, "publish", f"{serve(answer)}/live.mpd", "--title", "tv", "--live", "--cluster", C], "tv")
url = "/tv/live.mpd"
before = wait("an automatic stream", lambda: (got := update()) and any(rep == "1-auto" for _, rep in got) and got, 90)
has_slipped = True
time.sleep(10)
after = wait("an update", update)
if {period for period, _ in before} != {period for period, _ in after}:
    raise RuntimeError("a new period began")
check(before <= after, f"the period keeps its representations: it had {sorted(before)}, and now has {sorted(after)}")
done()
