"""A live DASH packager's timestamps wrap at 2^33 within one period. Its own MPD is in order again one window later.
The players' MPD keeps the old segments, many times over and 26 hours in the future, and no longer slides."""

from field_lib import *

D, WRAP = 180_000, 2**33


def case(home, title, control):  # control: the timestamps count on past 2^33
    before = WRAP // D - 10

    def answer(path, age):
        if path != "live.mpd":
            return media(path)
        runs = "".join(f'<S t="{(before + k) * D if control else (before + k) * D % WRAP}" d="{D}"/>' for k in window(age))
        template = f'<SegmentTemplate timescale="90000" initialization="init.mp4" media="$Time$.m4s"><SegmentTimeline>{runs}</SegmentTimeline></SegmentTemplate>'
        return mpd(source.began - 2 * before, [f'<Period id="p" start="PT0S">{adaptation(["v"], template)}</Period>'])

    source = Source(answer)
    publisher = publish(source.url + "live.mpd", title, "--live")
    on_air(home, f"/{title}/live.mpd")
    source.until(56)
    text = home.get(f"/{title}/live.mpd")[1]
    publisher.kill()
    rec("manifest", text=text.decode())
    edge = 2 * before + source.age()
    ahead = [round(one["start"] - edge) for one in dash_segments(text)]
    say(title, "seconds from now:", ahead, "; notices:", notices(title)[:3])
    check(
        all(-30 < a < 10 for a in ahead),
        f"{title}: 34 s after the wrap every listed segment is near the present: {sum(a >= 10 for a in ahead)} of {len(ahead)} lie in the future, by up to {max(ahead)} s",
    )


if __name__ == "__main__":
    run(case)
