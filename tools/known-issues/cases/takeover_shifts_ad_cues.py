"""A standby on a second encoder takes over a DASH channel. Its new period starts in the middle of the encoder's, but
the period's events keep their times, so every ad cue is late by as long as the encoder had run."""

from field_lib import *

RUN, CUE = 3600, 3660  # the encoders have run for an hour, and the cue is at this second of the programme


def case(home, title, control):  # control: the standby reads the same encoder
    def answer(path, age):
        encoder, name = path.split("/", 1)
        if name != "live.mpd":
            return media(path)
        listed = window(age)
        events = f'<EventStream schemeIdUri="urn:scte:scte35:2014:xml+bin" timescale="1"><Event id="1" presentationTime="{CUE}" duration="30"/></EventStream>'
        return mpd(
            source.began,
            [f'<Period id="p" start="PT0S">{events}{adaptation(["v"], timeline("show", 2 * listed[0], len(listed)))}</Period>'],
        )

    source = Source(answer, lead=RUN)
    path = f"/{title}/live.mpd"
    first = publish(source.url + "a/live.mpd", title, "--live")
    on_air(home, path)
    second = publish(source.url + ("a" if control else "b") + "/live.mpd", title, "--standby", log=title + "-standby")
    wait("a standby", lambda: "Standing by" in logged(title + "-standby"))
    time.sleep(4)
    first.kill()
    wait("the takeover", lambda: "taking over" in logged(title + "-standby"))
    time.sleep(8)
    text = home.get(path)[1]
    second.kill()
    period = list(ET.fromstring(text).iter(NS + "Period"))[-1]
    rec("manifest", text=text.decode())
    stream, template = period.find(NS + "EventStream"), next(period.iter(NS + "SegmentTemplate"))
    into_period = (int(stream[0].get("presentationTime")) - int(stream.get("presentationTimeOffset", 0))) / int(stream.get("timescale", 1))
    picture = into_period + int(template.get("presentationTimeOffset", 0)) / int(template.get("timescale"))
    check(abs(picture - CUE) < 0.1, f"{title}: the cue comes with second {CUE} of the picture: it comes with second {picture:.0f}")


if __name__ == "__main__":
    run(case)
