"""A live MPD's period boundaries fall inside segments, so each such segment is listed in both periods, as DASH-IF's
timing model asks. It is published only in the first, and players get a hole at the start of each period."""

from field_lib import *


def case(home, title, control):  # control: the boundaries fall between segments
    starts = [0, 18, 26, 34, 998] if control else [0, 18.5, 26.5, 34.5, 998]

    def period(start, end, age):
        times = [t for t in range(0, int(age) - 1, 2) if t + 2 > start and t < end]
        return (
            ""
            if not times
            else f'<Period id="p{start}" start="PT{start}S">'
            + adaptation(
                ["v"],
                f'<SegmentTemplate timescale="1000" presentationTimeOffset="{int(1000 * start)}" initialization="init.mp4" media="$Time$.m4s">'
                f'<SegmentTimeline><S t="{1000 * times[0]}" d="2000" r="{len(times) - 1}"/></SegmentTimeline></SegmentTemplate>',
            )
            + "</Period>"
        )

    source = Source(
        lambda path, age: (
            mpd(source.began, [period(a, b, age) for a, b in zip(starts, starts[1:])], depth=60) if path == "live.mpd" else media(path)
        )
    )
    publisher = publish(source.url + "live.mpd", title, "--live")
    on_air(home, f"/{title}/live.mpd")
    source.until(44)
    text = home.get(f"/{title}/live.mpd")[1]
    publisher.kill()
    rec("manifest", text=text.decode())
    periods = {p.get("id"): seconds(p.get("start")) for p in ET.fromstring(text).iter(NS + "Period")}
    if len(periods) < 4:
        raise RuntimeError("the channel is behind")
    holes = {
        start: late
        for id, start in periods.items()
        if (late := min(one["start"] for one in dash_segments(text) if one["period"] == id) - start) > 0.01
    }
    check(not holes, f"{title}: each period has media from its start; seconds missing, by period start: {holes}; notices {notices(title)}")


if __name__ == "__main__":
    run(case)
