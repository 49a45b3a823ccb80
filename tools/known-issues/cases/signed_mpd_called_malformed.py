"""Publishes a well-formed MPD of 3.8 MB that lists 18,000 URLs with S3's seven query parameters: 2 hours of 2 s segments in 5 rungs.
With `control`, each URL has five parameters."""

from rig import *

RUNGS, SEGMENTS = 5, 3600
cluster()
home = viewer("home").start()
up(home)

names = ["Algorithm", "Credential", "Date", "Expires", "SignedHeaders", "Security-Token", "Signature"][: 5 if "control" in sys.argv else 7]
query = "&amp;".join(f"X-Amz-{name}=1" for name in names)
d = W / "pkg"
d.mkdir()
rungs = ""
for r in range(RUNGS):  # Every entry of a rung names the same small file, so that the case is quick.
    (d / f"r{r}.m4s").write_bytes(random.randbytes(1000))
    urls = f'<SegmentURL media="r{r}.m4s?{query}"/>\n' * SEGMENTS
    rungs += f'<Representation id="r{r}" bandwidth="{(r + 1) * 500_000}" codecs="avc1.64001f"><SegmentList timescale="1" duration="2">\n{urls}</SegmentList></Representation>'
(d / "m.mpd").write_text(
    f'<?xml version="1.0" encoding="UTF-8"?>\n<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT{2 * SEGMENTS}S"'
    f' minBufferTime="PT2S"><Period><AdaptationSet mimeType="video/mp4">{rungs}</AdaptationSet></Period></MPD>'
)
import xml.dom.minidom

xml.dom.minidom.parse(str(d / "m.mpd"))  # It is well formed.

r = hc("publish", d / "m.mpd", "--title", "film")
time.sleep(2)
check(r.returncode == 0 and home.get("/film/m.mpd")[0] == 200, f"an MPD of {(d / 'm.mpd').stat().st_size:,} bytes is published")
done()
