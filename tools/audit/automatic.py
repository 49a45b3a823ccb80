"""A ladder of real video whose rungs can be mixed, players of its automatic stream, and the rule that judges them."""
import hashlib
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from drill_rules import first

TITLE = "ladder"
KBPS = {"top": 4000, "bottom": 200}
SEGMENT_S = 2
SEGMENTS = 45
TOP_S = SEGMENT_S + 0.5  # The half second is for this program's own threads.
LOWER_S = TOP_S + SEGMENT_S


def publish(cluster):
    folder, master = cluster.out / TITLE, "#EXTM3U\n"
    for rung, kbps in KBPS.items():
        (folder / rung).mkdir(parents=True)
        encode = (
            f"ffmpeg -nostdin -v error -f lavfi -i testsrc2=size=320x180:rate=25 -t {SEGMENTS * SEGMENT_S} -c:v libx264 -preset ultrafast"
            f" -g {25 * SEGMENT_S} -b:v {kbps}k -maxrate {kbps}k -bufsize {kbps}k -nal-hrd cbr"
            f" -hls_time {SEGMENT_S} -hls_playlist_type vod -hls_segment_filename %d.ts index.m3u8"
        )
        subprocess.run(encode.split(), cwd=folder / rung, check=True)
        master += f'#EXT-X-STREAM-INF:BANDWIDTH={kbps * 1100},CODECS="avc1.42c01f"\n{rung}/index.m3u8\n'
        for n in range(SEGMENTS):
            cluster.record.add("rung", rung=rung, path=path(n), sha256=hashlib.sha256((folder / rung / f"{n}.ts").read_bytes()).hexdigest())
    (folder / "master.m3u8").write_text(master)
    cluster.command("publish", folder / "master.m3u8", "--title", TITLE)


def path(n):
    return f"top/hearthcast-auto-{n}.ts"


def play(viewers, homes):
    def watch(home):
        for n in range(SEGMENTS):
            due = time.monotonic() + SEGMENT_S
            viewers.fetch(home, home.gateway, path(n), title=TITLE)
            time.sleep(max(0, due - time.monotonic()))

    with ThreadPoolExecutor(len(homes)) as players:
        list(players.map(watch, homes))


def falls_in_time(r):
    """Through a shortage and after it, each segment is that moment on some rung. The top is waited for only while it plays."""
    rungs, got = {(row["path"], row["sha256"]): row["rung"] for row in r["rung"]}, set()
    for q in r["automatic"]:
        rung, took = rungs.get((q["path"], q.get("sha256"))), q["at"] - q["began"]
        got.add(rung)
        if q["status"] != 200 or not rung:
            yield f"request {q['id']} got {q['status']} {q['text'].strip()}, and no rung's {q['path']}"
        elif took > (TOP_S if rung == "top" else LOWER_S):
            yield f"request {q['id']} took {took:.2f} s for the {rung} rung"
    yield from (f"no segment came from the {rung} rung" for rung in KBPS.keys() - got)


SPOILERS = [
    lambda r: r["automatic"][0].update(status=503),
    lambda r: r["automatic"][0].update(at=r["automatic"][0]["began"] + LOWER_S + 0.01),
    lambda r: first(r["automatic"], path=path(0)).update(sha256=first(r["rung"], path=path(1))["sha256"]),
]
