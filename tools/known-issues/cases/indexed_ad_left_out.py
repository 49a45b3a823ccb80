"""A live MPD has an ad period whose representation is one indexed file (SegmentBase). The period is dropped without a
notice, and players get a hole in its place."""

import struct
from field_lib import *


def case(home, title, control):  # control: the ad has a timeline
    parts = [media(f"ad/{i}") for i in range(5)]
    init = struct.pack(">I4s8x", 16, b"ftyp")
    index = struct.pack(">I4sIIIIIHH", 32 + 12 * 5, b"sidx", 0, 1, 1, 0, 0, 0, 5) + b"".join(
        struct.pack(">III", len(p), 2, 0x90000000) for p in parts
    )
    indexed = (
        '<AdaptationSet mimeType="video/mp4"><Representation id="v" bandwidth="32000"><BaseURL>ad.mp4</BaseURL>'
        f'<SegmentBase timescale="1" indexRange="16-{15 + len(index)}"><Initialization range="0-15"/></SegmentBase></Representation></AdaptationSet>'
    )

    def period(folder, start, end, age):
        count = int(min(end, age) - start) // 2
        body = indexed if folder == "ad" and not control else adaptation(["v"], timeline(folder, start, count, start))
        return f'<Period id="p{start}" start="PT{start}S">{body}</Period>' if count > 0 else ""

    def answer(path, age):
        if path != "live.mpd":
            return init + index + b"".join(parts) if path == "ad.mp4" else media(path)
        return mpd(source.began, [period("show", 0, 20, age), period("ad", 20, 30, age), period("show", 30, 999, age)], depth=60)

    source = Source(answer)
    publisher = publish(source.url + "live.mpd", title, "--live")
    on_air(home, f"/{title}/live.mpd")
    source.until(40)
    text = home.get(f"/{title}/live.mpd")[1]
    publisher.kill()
    starts = [seconds(p.get("start")) for p in ET.fromstring(text).iter(NS + "Period") if p.find(NS + "AdaptationSet") is not None]
    if 30 not in starts:
        raise RuntimeError("the programme did not come back")
    check(
        20 in starts or bool(notices(title)),
        f"{title}: the ad's period at 20 s reaches players, or the publisher says why not: periods start at {starts}, notices {notices(title)}",
    )


if __name__ == "__main__":
    run(case)
