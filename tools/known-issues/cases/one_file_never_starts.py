"""ffmpeg plays 48 kbps of DASH audio that is kept in one file, on a line of 1 Mbps. It must start. The gateway wants 4 MiB
before the first byte, but forgets segments before it has them all. Control: a file for each segment. Needs ffmpeg and tc."""

from players_lib import *

_, _, origins, _ = cluster()
folder = W / "pkg"
folder.mkdir()
subprocess.run(
    "ffmpeg -v error -f lavfi -i anoisesrc=d=900:r=24000 -c:a aac -b:a 48k -seg_duration 2".split()
    + ([] if CONTROL else "-single_file 1 -global_sidx 1".split())
    + ["-f", "dash", "i.mpd"],
    cwd=folder,
    check=True,
)
if not CONTROL:  # the on-demand profile, in which the file has its own index
    data = (folder / "i-stream0.mp4").read_bytes()
    at = data.index(b"sidx") - 4
    end = at + int.from_bytes(data[at : at + 4], "big")
    base = f'<SegmentBase indexRange="{at}-{end - 1}"><Initialization range="0-{at - 1}"/></SegmentBase>'
    (folder / "i.mpd").write_text(re.sub(r"(?s)<SegmentList.*</SegmentList>", base, (folder / "i.mpd").read_text()))
hc("publish", folder / "i.mpd", "--title", "radio", must=True, quiet=True)
slow_line(origins[0], 1)
home = viewer("home").start()
up(home)

began = now()
player = spawn(["ffmpeg", "-v", "warning", "-i", f"http://127.0.0.1:{home.port + 4}/radio/i.mpd", "-t", "4", "-f", "null", "-"], "ffmpeg")
try:
    outcome = f"exit {player.wait(100)}"
except subprocess.TimeoutExpired:
    outcome = "still waiting"
say(printed("ffmpeg")[-300:])
check(
    outcome == "exit 0",
    f"ffmpeg plays 4 s: {outcome} after {now() - began:.0f} s, in which the box fetched "
    f"{home.m('viewer_bytes_total') / 1e6:.1f} MB and sent it {home.m('gateway_bytes_sent_total') / 1e6:.2f} MB",
)
finish()
