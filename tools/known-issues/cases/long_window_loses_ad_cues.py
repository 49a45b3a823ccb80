"""A packager has a window of two minutes, and lists its ad cues (EXT-X-DATERANGE) at the head of the playlist.
With no fault at all, none of them reaches players, and an image playlist loses EXT-X-IMAGES-ONLY."""

from field_lib import *


def case(home, title, control):  # control: a window of 40 s
    def answer(path, age):
        if path == "live.m3u8":
            return '#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=40000\nv.m3u8\n#EXT-X-IMAGE-STREAM-INF:BANDWIDTH=9000,RESOLUTION=160x90,CODECS="jpeg",URI="i.m3u8"\n'
        if not path.endswith(".m3u8"):
            return media(path)
        listed = window(age, 20 if control else 60)
        if path == "i.m3u8":
            return playlist(listed[0], [f"#EXTINF:2,\ni{k}.jpg\n" for k in listed], "#EXT-X-IMAGES-ONLY\n")
        cues = "".join(
            f'#EXT-X-DATERANGE:ID="break-{k}",START-DATE="{date(source.began + 2 * k)}",PLANNED-DURATION=4\n' for k in listed if k % 4 == 0
        )
        return playlist(listed[0], [f"#EXT-X-PROGRAM-DATE-TIME:{date(source.began + 2 * k)}\n#EXTINF:2,\nv{k}.ts\n" for k in listed], cues)

    source = Source(answer, lead=200)
    publisher = publish(source.url + "live.m3u8", title, "--live")
    player = Player(home, f"/{title}/v.m3u8", wanted=lambda one: False)
    source.until(230)
    player.stop()
    images = home.get(f"/{title}/i.m3u8")[1].decode()
    publisher.kill()
    cues = [k for k in (104, 108, 112) if any(f'ID="break-{k}"' in text for text in player.texts)]
    if "v112.ts" not in player.texts[-1]:
        raise RuntimeError("the channel is behind")
    check(len(cues) == 3, f"{title}: players get the 3 cues that came while they watched: they got {len(cues)}")
    check("#EXT-X-IMAGES-ONLY" in images, f"{title}: the image playlist has EXT-X-IMAGES-ONLY")


if __name__ == "__main__":
    run(case)
