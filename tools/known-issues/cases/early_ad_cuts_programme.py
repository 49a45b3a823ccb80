"""A live MPD announces an ad's period, with its whole timeline, 8 s before the break. The programme's last 8 s before
the break are never published."""

from field_lib import *


def case(home, title, control):  # control: the ad is announced when the break begins
    def answer(path, age):
        if path != "live.mpd":
            return media(path)

        def period(folder, start, count, offset):
            return f'<Period id="p{start}" start="PT{start}S">{adaptation(["v"], timeline(folder, offset, count, offset))}</Period>'

        periods = [period("show", 0, int(min(age, 28)) // 2, 0)]
        if age >= (28 if control else 20):
            periods.append(period("ad", 28, 4, 0))
        if age >= 38:
            periods.append(period("show", 36, int(age - 36) // 2, 36))
        return mpd(source.began, periods, depth=60)

    source = Source(answer)
    publisher = publish(source.url + "live.mpd", title, "--live")
    player = Player(home, f"/{title}/live.mpd")
    source.until(44)
    player.stop()
    publisher.kill()
    lost = [t for t in range(0, 28, 2) if f"show/v/{t}.m4s" not in player.names()]
    if "show/v/36.m4s" not in player.names():
        raise RuntimeError("the programme did not come back")
    check(not lost, f"{title}: players get the programme up to the break at 28 s; missing seconds: {lost}; notices {notices(title)}")


if __name__ == "__main__":
    run(case)
