"""A live DASH channel, `tv`, from ffmpeg."""

from rig import *

SOURCE = W / "source"
MPD = "/tv/i.mpd"


def encode(sound=True):
    shutil.rmtree(SOURCE, ignore_errors=True)
    SOURCE.mkdir()
    command = (
        "ffmpeg -v error -nostdin -y -re -f lavfi -i testsrc2=s=160x90:r=25 "
        + "-re -f lavfi -i sine -c:a aac " * sound
        + "-c:v libx264 -threads 1 -preset ultrafast -g 50 -sc_threshold 0 -f dash -seg_duration 2 -window_size 8 i.mpd"
    )
    return spawn(command.split(), "ffmpeg", cwd=SOURCE)


def publish():
    wait("the encoder's MPD", (SOURCE / "i.mpd").exists)
    return spawn([HC, "publish", SOURCE / "i.mpd", "--title", "tv", "--live", "--cluster", C], "publisher")


def shown(home):
    return wait("the gateway's MPD", lambda: (answer := home.get(MPD))[0] == 200 and answer[1].decode())
