"""In the middle of an upgrade, an encoder and its publisher of 0.4.0 are restarted with plain `--live`. At an upgraded
home the playlist's numbers go back, and its player stands still. With `control`, the publisher is upgraded too."""
from suspects_lib import *

exe = HC if CONTROL else os.path.join(os.environ["HEARTHCAST_040"], "hearthcast")
*_, home = small_cluster()
def start(name):
    encoder = Encoder(name).start(); return encoder, spawn([exe, "publish", encoder.top, "--title", "tv", "--live", "--cluster", C], name)
encoder, publisher = start("A"); on_air(home, "/tv/live.m3u8")
url = [urllib.parse.urljoin("/tv/", home.get("/tv/live.m3u8", {"User-Agent": "Lavf/59.27.100"})[2].get("location", "live.m3u8"))][0]
player = Player(home, url); wait("twelve segments", lambda: player.got and player.got[-1]["msn"] >= 12)

encoder.crash(); publisher.kill(); time.sleep(1); last = player.got[-1]["msn"]; encoder, publisher = start("B"); wait("its third segment", lambda: encoder.n >= 7)
listed = [seg["msn"] for seg in parse(text_of(home, url))]
check(listed and listed[-1] > last, f"numbers go on: at {url} the player had {last}, and now finds {listed}; it has played {sum(p[0] == 'B' for p in player.played())} segments in the 12 s since")
done()
