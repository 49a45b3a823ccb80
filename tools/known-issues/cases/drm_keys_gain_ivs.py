"""After an encoder's restart, FairPlay, Widevine and PlayReady key tags gain an IV that the packager never wrote, and
another for each segment. Only keys in the identity format take their IV from the sequence number."""

from field_lib import *

KEYS = {
    "fairplay": ['#EXT-X-KEY:METHOD=SAMPLE-AES,URI="skd://channel-1",KEYFORMAT="com.apple.streamingkeydelivery",KEYFORMATVERSIONS="1"'],
    "cenc": [
        '#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="data:text/plain;base64,AAAAAQ==",KEYFORMAT="urn:uuid:edef8ba9-79d6-4ace-a3c8-27dcd51d21ed",KEYFORMATVERSIONS="1"',
        '#EXT-X-KEY:METHOD=SAMPLE-AES-CTR,URI="data:text/plain;charset=UTF-16;base64,AAAAAg==",KEYFORMAT="com.microsoft.playready",KEYFORMATVERSIONS="1"',
    ],
}


def case(home, title, control):  # control: no restart
    def answer(path, age):
        if path == "live.m3u8":
            return "#EXTM3U\n" + "".join(f"#EXT-X-STREAM-INF:BANDWIDTH=40000\n{name}.m3u8\n" for name in KEYS)
        if not path.endswith(".m3u8"):
            return media(path)
        start = 0 if control or age < 24 else 22
        listed = window(age - start)
        name = path[:-5]
        return playlist(
            listed[0], [f"#EXTINF:2,\n{name}-{start}-{k}.m4s\n" for k in listed], "\n".join(KEYS[name]) + f'\n#EXT-X-MAP:URI="{name}.mp4"\n'
        )

    source = Source(answer)
    publisher = publish(source.url + "live.m3u8", title, "--live")
    on_air(home, f"/{title}/live.m3u8")
    source.until(40)
    for name, keys in KEYS.items():
        segments = hls_segments(home.get(f"/{title}/{name}.m3u8")[1].decode())
        changed = [one for one in segments if sorted(one["keys"].values()) != sorted(keys)]
        if not segments:
            raise RuntimeError("no playlist")
        if changed:
            say(title, *changed[-1]["keys"].values())
        check(not changed, f"{title}: the {name} key tags are as written: {len(changed)} of {len(segments)} segments have others")
    publisher.kill()


if __name__ == "__main__":
    run(case)
