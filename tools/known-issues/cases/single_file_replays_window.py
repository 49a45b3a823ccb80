"""ffmpeg -hls_flags single_file slides its window, but always writes EXT-X-MEDIA-SEQUENCE:0. The publisher takes each update
for a restart and publishes the whole window again, so players get every segment five times."""

from live_lib import *

control = "control" in sys.argv  # -hls_list_size 0, so the window does not slide
*_, home = small_cluster()
out = W / "out"
out.mkdir()
spawn(
    [
        "ffmpeg",
        "-v",
        "error",
        "-nostdin",
        "-re",
        "-f",
        "lavfi",
        "-i",
        "testsrc2=s=160x90:r=10:d=120",
        "-c:v",
        "libx264",
        "-preset",
        "ultrafast",
        "-g",
        "20",
        "-sc_threshold",
        "0",
        "-f",
        "hls",
        "-hls_time",
        "2",
        "-hls_flags",
        "single_file",
        *["-hls_list_size", "0"] * control,
        out / "live.m3u8",
    ],
    "ffmpeg",
)
wait("a playlist", (out / "live.m3u8").exists)
publisher = publish(out / "live.m3u8", "tv", "--live")
wait("the channel", lambda: publisher.poll() or home.get("/tv/live.m3u8")[0] == 200)
player = Player(home, "/tv/live.m3u8")
time.sleep(30)
if publisher.poll() == 2:
    say("refused:", notices("tv")[-1:])
elif len(player.got) < 8:
    raise RuntimeError("the channel did not play")
times = collections.Counter(sha(g["body"]) for g in player.got if g["status"] == 206)
say("offsets in the order played:", [int(g["BYTERANGE"].split("@")[1]) for g in player.got][-15:])
check(
    max(times.values(), default=1) == 1,
    f"no segment is played twice: {sum(times.values())} were played, of which {len(times)} differ; {player.got[-1]['dsn'] if player.got else 0} discontinuities",
)
done()
