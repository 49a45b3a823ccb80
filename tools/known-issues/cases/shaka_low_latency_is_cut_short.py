"""ffmpeg sends a picture over UDP in real time, and Shaka Packager writes low-latency DASH from it, as in its manual. Nothing fails.
The publisher signs nearly every segment before it is finished. With `control`, the packager's low-latency mode is off.
With `http`, the files are fetched from nginx."""
from sources2_lib import *
_, home = stage(); url = nginx()
start(WWW / "tv", f"{PACKAGER} 'in=udp://127.0.0.1:9500,stream=video,init_segment=init.mp4,segment_template=$Number$.m4s' --io_block_size 65536 --segment_duration 2"
    f" --low_latency_dash_mode={str(not CONTROL).lower()} --utc_timings urn:mpeg:dash:utc:http-head:2014={url}/ --time_shift_buffer_depth 120 --mpd_output live.mpd"); time.sleep(1)
start(W / "feed", f"{FFMPEG} -re {PICTURE} {H264} -tune zerolatency -b:v 600k -f mpegts udp://127.0.0.1:9500?pkt_size=1316"); wait("an MPD", (WWW / "tv/live.mpd").exists, 30); time.sleep(4)
live(url + "/tv/live.mpd" if "http" in sys.argv else WWW / "tv/live.mpd", "tv"); players = [Player(home, "/tv/live.mpd", n) for n in (0, 3)]
wait("fourteen segments", lambda: len(players[0].got) >= 14, 70); fetched = [[body for _, body in list(one.got.values())] for one in players]; time.sleep(5)
files = {int(f.stem): f.read_bytes() for f in (WWW / "tv").glob("*.m4s")}; say(logged("tv").count(" grew "), "notices that a file grew")
for got, who in zip(fetched, ("at the edge", "three segments behind")):
    cut = {n: f"{100 * len(body) // len(whole)}%" for body in got for n, whole in files.items() if whole != body and whole.startswith(body)}
    check(all(body in files.values() for body in got), f"a player {who} gets whole segments: {len(cut)} of {len(got)} are cut short {cut}")
done()
