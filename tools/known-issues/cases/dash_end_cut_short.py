"""One representation of a live MPD stops before the others: here ffmpeg's audio input ends before its picture.
When the stream ends, the MPD that players get lasts only until that moment, so the rest of the programme is cut off."""

from live_lib import *

control = "control" in sys.argv  # the audio lasts to the end
*_, home = small_cluster()
out = W / "out"
out.mkdir()
ffmpeg = spawn(
    [
        "ffmpeg",
        "-v",
        "error",
        "-nostdin",
        "-re",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=160x90:r=10:d=50",
        "-f",
        "lavfi",
        "-i",
        f"sine=d={50 if control else 20}",
        "-c:v",
        "libx264",
        "-preset",
        "ultrafast",
        "-g",
        "20",
        "-sc_threshold",
        "0",
        "-c:a",
        "aac",
        "-f",
        "dash",
        "-seg_duration",
        "2",
        out / "live.mpd",
    ],
    "ffmpeg",
)
wait("an MPD", (out / "live.mpd").exists)
publisher = publish(out / "live.mpd", "tv", "--live")
on_air(home, "/tv/live.mpd")
ffmpeg.wait(120)
wait("the end", lambda: b'type="static"' in home.get("/tv/live.mpd")[1], 60)
root, segments = mpd(home.get("/tv/live.mpd")[1])
written = seconds(re.search('mediaPresentationDuration="(.*?)"', (out / "live.mpd").read_text())[1])
given = seconds(root.get("mediaPresentationDuration"))
say(f"the picture's last segment starts at {max(s['start'] for s in segments):.0f} s")
check(given >= written - 2, f"the ended MPD lasts as long as the encoder's: {given:.1f} s of {written:.1f} s")
done()
