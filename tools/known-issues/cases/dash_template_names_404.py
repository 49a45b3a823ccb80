"""A local DASH package names its files in a template as the packager wrote them: with '#', '?' or a Windows backslash.
If publish accepts it, every segment must play."""

from titles_lib import *
import xml.etree.ElementTree as ET

cluster()
v = viewer("v").start()
up(v)
stems = {"Episode 1": "Episode 1"} if CONTROL else {"Episode #1": "Episode #1", "Who?": "Who?", "video\\seg": "video/seg"}
for n, (written, on_disk) in enumerate(stems.items()):
    segments = [noise(i, 20_000) for i in range(4)]
    files = {f"{on_disk}_{i}.m4s": b for i, b in enumerate(segments)}
    files["film.mpd"] = f"""<MPD xmlns="urn:mpeg:dash:schema:mpd:2011" type="static" mediaPresentationDuration="PT12S"><Period>
<AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="40000">
<SegmentTemplate duration="4" initialization="{written}_0.m4s" media="{written}_$Number$.m4s"/>
</Representation></AdaptationSet></Period></MPD>""".encode()
    if hc("publish", write(W / f"pkg{n}", files) / "film.mpd", "--title", f"t{n}", quiet=True).returncode:
        assert not CONTROL
        continue
    template = ET.fromstring(play(v, f"/t{n}/film.mpd")[1]).find(".//{*}SegmentTemplate")
    urls = [template.get("initialization")] + [template.get("media").replace("$Number$", str(i)) for i in (1, 2, 3)]
    got = [play(v, f"/t{n}/" + u.split("#")[0]) for u in urls]
    check(
        [b for _, b in got] == segments,
        f"{written}: published with exit 0; the template {template.get('media')} gives {[s for s, _ in got]}",
    )
done()
