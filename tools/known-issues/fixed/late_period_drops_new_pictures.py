"""A DASH event's pictures change their initialisation at a new period, while its sound goes on. The packager lists two more segments of
sound in the old period before it announces the new one, which then has both from its start. In the control the sound waits for the period too."""
from live_lib import *
import urllib.parse

CUT, LATE, LAST = 8, 2, 15
folder = W / "splicer"; folder.mkdir()
for name in "audio", "video1", "video2": (folder / f"{name}-init.mp4").write_bytes(name.encode() * 30)
date = lambda t: time.strftime("%Y-%m-%dT%H:%M:%S", time.gmtime(t)) + f".{int(t % 1 * 1000):03}Z"
def lists(count, began, ended=False):
    text = '<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" profiles="urn:mpeg:dash:profile:isoff-live:2011" minBufferTime="PT4S" ' + (
        f'type="static" mediaPresentationDuration="PT{2 * count}S">' if ended else
        f'type="dynamic" availabilityStartTime="{date(began)}" publishTime="{date(time.time())}" minimumUpdatePeriod="PT2S">')
    for period, first, until in [(1, 0, CUT), (2, CUT, count)] if count > CUT + LATE else [(1, 0, count)]:
        text += f'<Period id="{period}" start="PT{2 * first}S">'
        for kind in "audio", "video":
            end = min(until, CUT) if period == 1 and (kind == "video" or "control" in sys.argv) else until
            init = f"video{period}" if kind == "video" else kind
            text += (f'<AdaptationSet contentType="{kind}" mimeType="{kind}/mp4"><Representation id="{kind}" bandwidth="20000">'
                f'<SegmentTemplate timescale="1000" presentationTimeOffset="{2000 * first}" startNumber="{first}" initialization="{init}-init.mp4" media="{kind}-$Number$.m4s">'
                f'<SegmentTimeline><S t="{2000 * first}" d="2000" r="{end - first - 1}"/></SegmentTimeline></SegmentTemplate></Representation></AdaptationSet>')
        text += "</Period>"
    (folder / "tmp").write_text(text + "</MPD>"); os.rename(folder / "tmp", folder / "live.mpd")

*_, home = small_cluster(); path = "/match/live.mpd"
for kind in "audio", "video":
    for n in range(LAST): (folder / f"{kind}-{n}.m4s").write_bytes(f"A {kind} 1 {n}|".encode() + random.randbytes(2000))
began = time.time() - 6; lists(3, began)
publisher = publish(folder / "live.mpd", "match", "--live", "--end-after-s", 6); on_air(home, path)
for count in range(4, LAST + 1): lists(count, began); time.sleep(2)
lists(LAST, began, True); say("publish exits with", publisher.wait(90))
text = wait("the end", lambda: b"static" in (answer := home.get(path))[1] and answer[1].decode(), 30)
had = {home.get(urllib.parse.urljoin(path, one["uri"]))[1].split(b"|")[0] for one in mpd(text)[1]}
lost = [n for n in range(LAST) if f"A video 1 {n}".encode() not in had]
check(not lost, f"the recording has all pictures that the source lists: it lacks {lost}")
done()
