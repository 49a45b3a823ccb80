"""Two hls.js play a live ladder whose rungs differ in their sound's sampling rate, and so cannot be mixed. Its cap is
cut to twice their lowest rungs, and neither must stall for more than a segment. With `control`, the rungs can be mixed."""

from rig import *

sys.path.append(str(SRC / "tools/low-latency"))
from screens import Screen
from source import RUNGS, SEGMENT_S, make_clip

PAGES = [9000, 9001]
SOUND_KBPS = 64

make_clip(W / "clip.mov")
rates = " ".join(f"-b:v:{nth} {kbps}k" for nth, (kbps, _) in enumerate(RUNGS))
encoder = f"""ffmpeg -nostdin -v error -re -stream_loop -1 -i {W}/clip.mov -map 0:v {"-map 0:a " * len(RUNGS)} -c:v copy {rates}
    -c:a aac -b:a {SOUND_KBPS}k -ar:a:0 {48000 if "control" in sys.argv else 44100} -f hls -hls_time {SEGMENT_S} -hls_list_size 15
    -hls_flags temp_file -master_pl_name master.m3u8 -hls_segment_filename {W}/source/%v/%d.ts -var_stream_map"""
spawn([*encoder.split(), " ".join(f"v:{nth},a:{nth}" for nth in range(len(RUNGS))), W / "source/%v/i.m3u8"], "ffmpeg")
epoch = time.time()
cluster()
homes = [box(f"home-{port}", "--slots", 0, "--gateway-origin", f"http://127.0.0.1:{port}").start() for port in PAGES]
up(*homes)
spawn([HC, "publish", W / "source/master.m3u8", "--title", "tv", "--live", "--cluster", C], "publisher")
wait("the channel", lambda: homes[0].get("/tv/master.m3u8")[0] == 200)
screens = [Screen(home.name, port, "hls.js", f"http://127.0.0.1:{home.port + 4}/tv/master.m3u8") for port, home in zip(PAGES, homes)]
for screen in screens:
    screen.turn.set()
wait("the top rung", lambda: all(screen.figures(epoch, time.time() - 4)["on_rungs"][-1] == 1 for screen in screens))

hc("set", "--peer-upload", "off", "--cap-mbps", 2 * len(homes) * (RUNGS[0][0] + SOUND_KBPS) / 1000, must=True)
since = time.time()
time.sleep(30)

for screen in screens:
    still_s = screen.figures(epoch, since)["longest_still_s"]
    check(still_s <= SEGMENT_S, f"{screen.name} stands for at most a segment: {still_s} s")
done()
