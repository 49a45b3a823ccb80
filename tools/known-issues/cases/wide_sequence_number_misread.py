"""A live playlist's media sequence has 19 digits, as RFC 8216 allows. Only 18 are read, so the publisher sees one new
segment in ten. With the argument "negative" the number has overflowed 32 bits, and the channel stands still."""

from field_lib import *


def case(home, title, control, negative=False):  # control: 18 digits
    base = 179_921_760_000_000_000 if control else -2_000_000_000 if negative else 1_799_217_600_000_000_000

    def answer(path, age):
        listed = window(age, 4)
        return playlist(base + listed[0], [f"#EXTINF:2,\n{k}.ts\n" for k in listed]) if path == "live.m3u8" else media(path)

    source = Source(answer)
    publisher = publish(source.url + "live.m3u8", title, "--live")
    wait("a start or a refusal", lambda: publisher.poll() is not None or home.get(f"/{title}/live.m3u8")[0] == 200)
    if publisher.poll() is not None:
        return check(publisher.returncode == 2, f"{title}: refused: {notices(title)}")
    player = Player(home, f"/{title}/live.m3u8")
    source.until(48)
    player.stop()
    publisher.kill()
    lost = [k for k in range(8, 21) if f"{k}.ts" not in player.names()]
    check(
        not lost, f"{title}: players get segments 8 to 20; {len(lost)} are missing; they got {player.names()}; notices {notices(title)[:2]}"
    )


if __name__ == "__main__":
    run(lambda *a: case(*a, negative="negative" in sys.argv))
