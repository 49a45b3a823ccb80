"""Each period of a live MPD has its own representation ids, as ads do. The players' MPD first shows such a period with
nothing in it, since its tracks are not in the catalogue yet."""

from field_lib import *


def case(home, title, control):  # control: every period has the same ids
    def period(start, age):
        count = int(min(start + 6, age) - start) // 2
        return (
            f'<Period id="p{start}" start="PT{start}S">{adaptation(["v" if control else f"v{start}"], timeline(f"p{start}", 0, count))}</Period>'
            if count > 0
            else ""
        )

    source = Source(
        lambda path, age: (
            mpd(source.began, [period(start, age) for start in range(0, 120, 6)], depth=120) if path == "live.mpd" else media(path)
        )
    )
    publisher = publish(source.url + "live.mpd", title, "--live")
    path = f"/{title}/live.mpd"
    on_air(home, path)
    texts = []
    while source.age() < 70:
        status, text, _ = home.get(path)
        texts += [text] * (status == 200)
        time.sleep(0.1)
    publisher.kill()
    empty = [[p.get("start") for p in ET.fromstring(text).iter(NS + "Period") if p.find(NS + "AdaptationSet") is None] for text in texts]
    if texts[-1].count(b"<Period") < 9:
        raise RuntimeError("the channel is behind")
    check(
        not any(empty),
        f"{title}: no period is offered empty: {sum(map(bool, empty))} of {len(texts)} MPDs had one, at {len(set(sum(empty, [])))} of {texts[-1].count(b'<Period') - 1} boundaries",
    )


if __name__ == "__main__":
    run(case)
