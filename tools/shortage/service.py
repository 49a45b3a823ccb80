"""A film, and a cluster of real processes that serves it."""
import shutil
import subprocess
import sys
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "audit"))
import cluster

KEEP = HERE.parents[1] / "target" / "shortage"
BOXES = 4


def install_players(folder):
    folder.mkdir(parents=True, exist_ok=True)
    shutil.copy(HERE / "package.json", folder)
    subprocess.run(["npm", "install", "--silent", "--ignore-scripts"], cwd=folder, check=True)
    return folder / "node_modules"


def make_film(folder, seconds, rungs):
    """Small pictures padded to their rates, so that many players can decode at once. A rung is its kbps and its height."""
    if not (folder / "master.m3u8").exists():
        command = ["ffmpeg", "-v", "error", "-f", "lavfi", "-i", f"testsrc2=s=256x144:r=10:d={seconds}", *["-map", "0"] * len(rungs)]
        command += "-c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 40 -sc_threshold 0 -x264-params nal-hrd=cbr:qpmin=30".split()
        for i, (kbps, height) in enumerate(rungs):
            command += [f"-s:v:{i}", f"{height * 16 // 9}x{height}"]
            command += [word for option in ("b", "maxrate", "bufsize") for word in (f"-{option}:v:{i}", f"{kbps}k")]
        command += "-f hls -hls_time 4 -hls_playlist_type vod -hls_segment_type fmp4 -master_pl_name master.m3u8".split()
        command += ["-var_stream_map", " ".join(f"v:{i}" for i in range(len(rungs))), "-hls_segment_filename"]
        subprocess.run([*command, folder / "v%v" / "%d.m4s", folder / "v%v" / "index.m3u8"], check=True)
    return folder / "master.m3u8"


class Service:
    """A cluster that holds the film, with a gateway for each run."""

    def __init__(self, out, film, origin):
        self.film, self.origin, self.viewers = film, origin, []
        self.cluster = cluster.Cluster(out)

    def start(self):
        for index in range(BOXES):
            self.cluster.box(f"box-{index}", "--slots", 16, "--upload-mbps", 400)
        self.launch(self.cluster.nodes)
        self.plenty()
        self.cluster.command("publish", self.film, "--title", "film", "--preheat")
        # Shaka bans a host that has failed, whatever its port.
        self.cluster.command("set", "--title", "film", "--fallback", self.origin.replace("127.0.0.1", "localhost") + "/cdn/")

    def fresh_gateways(self, count):
        for viewer in self.viewers:
            viewer.kill()
        first = len(self.cluster.nodes)
        self.viewers = [self.cluster.box(f"viewer-{first + i}", "--slots", 0, "--gateway-origin", self.origin) for i in range(count)]
        self.launch(self.viewers)
        return [viewer.gateway for viewer in self.viewers]

    def launch(self, nodes):
        for node in nodes:
            node.start()
        self.cluster.wait_ready(*nodes)

    def shortage(self, mbps_each):
        self.cluster.command("set", "--peer-upload", "off", "--cap-mbps", round(mbps_each * len(self.viewers), 3))

    def plenty(self):
        self.cluster.command("set", "--peer-upload", "on", "--cap-mbps", 400)

    def close(self):
        self.cluster.close()
