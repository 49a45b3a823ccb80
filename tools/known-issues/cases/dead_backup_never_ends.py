"""A live ladder lists each rung twice, from a primary and a backup encoder. The backup dies, and later the primary ends
the event. Players never get the end, and the publisher never exits."""

from field_lib import *


def case(home, title, control):  # control: the backup lives, and ends too
    def answer(path, age):
        if path == "live.m3u8":
            return "#EXTM3U\n" + "".join(
                f"#EXT-X-STREAM-INF:BANDWIDTH=40000,RESOLUTION=640x360\n{side}/v.m3u8\n" for side in ("primary", "backup")
            )
        if path.startswith("backup/") and age > 16 and not control:
            return None
        if not path.endswith(".m3u8"):
            return media(path)
        listed = window(min(age, 24))
        return playlist(listed[0], [f"#EXTINF:2,\n{k}.ts\n" for k in listed]) + "#EXT-X-ENDLIST\n" * (age >= 24)

    source = Source(answer)
    publisher = publish(source.url + "live.m3u8", title, "--live")
    on_air(home, f"/{title}/live.m3u8")
    source.until(24 + 40)
    text = home.get(f"/{title}/primary/v.m3u8")[1].decode()
    running = publisher.poll() is None
    publisher.kill()
    say(
        title,
        "the dead playlist answers",
        home.get(f"/{title}/backup/v.m3u8")[0],
        "; still offered:",
        b"backup" in home.get(f"/{title}/live.m3u8")[1],
    )
    if "11.ts" not in text:
        raise RuntimeError("the primary was not followed to its end")
    check(
        "#EXT-X-ENDLIST" in text,
        f"{title}: players have the end 40 s after the encoder's, where 14 s are promised; the publisher still runs: {running}",
    )


if __name__ == "__main__":
    run(case)
