"""ffmpeg writes a live MPD with a SegmentList (-use_template 0 -window_size 5), and the publisher starts 40 s after it.
Players get a timeline that lies about that long in the future, so none of its segments is available to them."""

from live_lib import *
from datetime import datetime

control = "control" in sys.argv  # the publisher starts with the encoder
*_, home = small_cluster()
out = W / "out"
out.mkdir()
encode = lambda: spawn(
    [
        "ffmpeg",
        "-v",
        "error",
        "-nostdin",
        "-re",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=160x90:r=10:d=300",
        "-c:v",
        "libx264",
        "-preset",
        "ultrafast",
        "-g",
        "20",
        "-sc_threshold",
        "0",
        "-f",
        "dash",
        "-seg_duration",
        "2",
        "-window_size",
        "5",
        "-use_template",
        "0",
        "-use_timeline",
        "0",
        out / "live.mpd",
    ],
    "ffmpeg",
)
if not control:
    encode()
    time.sleep(40)
publisher = publish(out / "live.mpd", "tv", "--live")
if control:
    wait("the publisher", lambda: "Waiting" in logged("tv"))
    encode()
on_air(home, "/tv/live.mpd")
time.sleep(20)
text = home.get("/tv/live.mpd")[1]
root, segments = mpd(text)
elapsed = time.time() - datetime.fromisoformat(root.get("availabilityStartTime").replace("Z", "+00:00")).timestamp()
ends = [s["start"] + 2 for s in segments]
say(re.search("<Period.*?>", text.decode())[0], re.search("<S .*?>", text.decode())[0])
check(
    ends[-1] <= elapsed + 4,
    f"the MPD's segments lie at the time when they were made: it is {elapsed:.0f} s into the stream, and they end at {ends[0]:.0f} to {ends[-1]:.0f} s",
)
done()
