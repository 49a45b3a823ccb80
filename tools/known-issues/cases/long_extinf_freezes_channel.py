"""After a jump in its input's timestamps, an encoder lists one segment with a duration of 3,000 s, and goes on as before.
The publisher takes that for the pace, and does not read the playlist again for 12 minutes."""

from field_lib import *


def case(home, title, control):  # control: that segment lasts 2 s like the others
    def answer(path, age):
        if path != "live.m3u8":
            return media(path)
        listed = window(age)
        asked.append(age)
        long = 12 in listed and not control
        return playlist(listed[0], [f"#EXTINF:{3000 if long and k == 12 else 2},\n{k}.ts\n" for k in listed], target=3000 if long else 2)

    asked = []
    source = Source(answer)
    publisher = publish(source.url + "live.m3u8", title, "--live")
    player = Player(home, f"/{title}/live.m3u8")
    source.until(70)
    player.stop()
    publisher.kill()
    say(title, "the playlist was last read at second", round(asked[-1]), "; notices:", notices(title))
    if "11.ts" not in player.names():
        raise RuntimeError("the channel did not start")
    check("30.ts" in player.names(), f"{title}: players have segment 30 when the encoder is at 34: their newest is {player.names()[-1]}")


if __name__ == "__main__":
    run(case)
