"""ffmpeg's live MPD names a time server on its own host, and that path hangs. The publisher asks it on the thread that takes the
segments, so the whole channel waits. With `control`, the time server answers."""
from sources2_lib import *
import socket
SEGMENT = next((int(a) for a in sys.argv[1:] if a.isdigit()), 6); silent = socket.create_server(("127.0.0.1", 9100))
url = nginx("location = /time { " + ("return 200 $time_iso8601;" if CONTROL else "proxy_pass http://127.0.0.1:9100;") + " }"); _, home = stage()
start(WWW / "tv", f"{FFMPEG} -re {PICTURE} {H264} -seg_duration {SEGMENT} -use_timeline 0 -window_size 10 -extra_window_size 99 -utc_timing_url {url}/time live.mpd")
wait("an MPD", (WWW / "tv/live.mpd").exists, 30); live(url + "/tv/live.mpd", "tv"); player = Player(home, "/tv/live.mpd"); wait("a segment", lambda: player.got, 90); began = now()
spawn([HC, "publish", url + "/tv/live.mpd", "--title", "tv", "--standby", "--cluster", C], "standby"); time.sleep(70)
made = {f.read_bytes(): f.stat().st_mtime - time.time() + now() for f in (WWW / "tv").glob("chunk*.m4s")}; got = list(player.got.values())
late = [round(at - made[body], 1) for at, body in got if made[body] > began]; takeovers = (logged("tv") + logged("standby")).count("taking over"); say(logged("tv")[-500:], logged("standby")[-500:])
check(late and max(late) < SEGMENT * .6 and not takeovers, f"a channel whose encoder and files are well keeps its pace: segments come {late} s after their files, with {takeovers} takeovers"); done()
