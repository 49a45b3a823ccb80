"""A live MPD's ads each have their own representation ids. Every id takes a track for good, so after 253 no ad is
published, though the MPD never lists more than 12 renditions at a time."""

from field_lib import *

RUNGS, ADS = 12, 24


def case(home, title, control):  # control: the ads have the programme's ids
    def period(k, age):
        """Seconds 0 to 10 are programme, then come ADS ads of 2 s, and then the programme again."""
        start, end = (0, 10) if k == 0 else (8 + 2 * k, 10 + 2 * k if k <= ADS else 10_000)
        listed = [t for t in range(start, min(end, int(age) - 1), 2) if t >= age - 30]
        folder = f"ad{k}" if 0 < k <= ADS else "show"
        ids = [f"{'show' if control else folder}-{i}" for i in range(RUNGS)]
        return (
            f'<Period id="p{k}" start="PT{start}S">{adaptation(ids, timeline(folder, listed[0], len(listed), start))}</Period>'
            if listed
            else ""
        )

    source = Source(
        lambda path, age: mpd(source.began, [period(k, age) for k in range(ADS + 2)], depth=30) if path == "live.mpd" else media(path),
        lead=4,
    )
    publisher = publish(source.url + "live.mpd", title, "--live")
    player = Player(home, f"/{title}/live.mpd", wanted=lambda one: False)
    source.until(10 + 2 * ADS + 14)
    player.stop()
    publisher.kill()
    listed = {one["start"] for text in player.texts for one in dash_segments(text)}
    lost = [k for k in range(1, ADS + 1) if 8 + 2 * k not in listed]
    say(title, "notices:", notices(title)[:2])
    check(not lost, f"{title}: each of {ADS} ads is in the players' MPD; missing: {lost}")


if __name__ == "__main__":
    run(case)
