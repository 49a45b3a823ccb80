"""A live MPD numbers its segments by the clock, and has an ad that was encoded yesterday. The publisher takes the ad's
files for leftovers because of their date. The ad is lost, and the channel stands still until it has left the window."""

from field_lib import *


def case(home, title, control):  # control: the ad's files are dated today
    plan = [("show", 0, 1), ("ad", 20, 1), ("show", 30, 16)]  # folder, start in seconds, first number

    def answer(path, age):
        if path == "live.mpd":
            return mpd(
                source.began,
                [
                    f'<Period id="p{start}" start="PT{start}S">'
                    + adaptation(
                        ["v"],
                        f'<SegmentTemplate timescale="1" duration="2" startNumber="{number}" initialization="{folder}/init.mp4" media="{folder}/$Number$.m4s"/>',
                    )
                    + "</Period>"
                    for folder, start, number in plan
                    if start <= age + 4
                ],
                depth=30,
            )
        if path.startswith("ad/"):
            return media(path), modified(source.began - (0 if control else 86400))
        number = 0 if "init" in path else int(path[5:-4])
        return (media(path), modified(source.began + 2 * number)) if 2 * number <= age else None

    source = Source(answer)
    publisher = publish(source.url + "live.mpd", title, "--live")
    player = Player(home, f"/{title}/live.mpd")
    source.until(66)
    player.stop()
    publisher.kill()
    ad = [name for name in player.names() if name.startswith("ad/")]
    times = [one["at"] for one in player.got.values()] + [now()]
    still = max(b - a for a, b in zip(times, times[1:]))
    say(title, "played", player.names(), "; notices:", notices(title)[:3])
    if "show/10.m4s" not in player.names():
        raise RuntimeError("the programme did not reach the break")
    check(still < 20, f"{title}: the channel goes on: its longest standstill was {still:.0f} s")
    check(len(ad) == 5, f"{title}: players get the ad's 5 segments: they got {len(ad)}")


if __name__ == "__main__":
    run(case)
