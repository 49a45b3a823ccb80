"""A film's lower rung has a key frame in every second segment, which the first, middle and last all are. It gets an
automatic stream, and on a thin line mpv is given a segment that it cannot decode. With `control`, every segment has one."""
from suspects_lib import *

_, _, (origin,), _, home = small_cluster(); top = "#EXTM3U\n"
for rung, size, frames, bits in (("low", "160x90", 20 if CONTROL else 40, 200_000), ("top", "320x180", 20, 8_000_000)):
    folder = W / "film" / rung; folder.mkdir(parents=True)
    subprocess.run(f"ffmpeg -nostdin -v error -f lavfi -i testsrc2=s={size}:r=10:d=18 -f lavfi -i sine=440:r=48000:d=18 -c:v libx264 -preset veryfast -threads 1 -bf 0 -g {frames} -sc_threshold 0"
                   " -pix_fmt yuv420p -b:v 100k -c:a aac -b:a 48k -f hls -hls_time 2 -hls_flags split_by_time -hls_playlist_type vod -hls_segment_filename %d.ts i.m3u8".split(), cwd=folder, check=True)
    top += f'#EXT-X-STREAM-INF:BANDWIDTH={bits},RESOLUTION={size},CODECS="avc1.64000c,mp4a.40.2"\n{rung}/i.m3u8\n'
with open(folder / "5.ts", "ab") as busy: busy.write((b"\x47\x1f\xff\x10" + b"\xff" * 184) * 20_000)  # a scene that the line cannot carry
(W / "film/master.m3u8").write_text(top); hc("publish", W / "film/master.m3u8", "--title", "film", must=True)
for command in ("ip link set lo mtu 1500", "tc qdisc add dev lo root handle 1: htb", "tc class add dev lo parent 1: classid 1:10 htb rate 3mbit quantum 1500"): subprocess.run(command.split(), check=True)
nft(f"table ip line {{ chain o {{ type filter hook output priority 0; tcp sport {origin.port} meta priority set 0x10010; }}; }}")

spawn(["mpv", "--no-config", "--quiet", "--ytdl=no", "--framedrop=no", "--vo=image", f"--vo-image-outdir={W}/shown", "--ao=null", f"http://127.0.0.1:{home.port + 4}/film/master.m3u8"], "mpv", stdin=subprocess.DEVNULL).wait(120)
pictures, errors = len(list(W.glob("shown/*.jpg"))), [l for l in logged("mpv").splitlines() if "h264:" in l]
if not pictures: raise RuntimeError(logged("mpv")[-500:])
check(not errors and pictures >= 178, f"mpv decodes all that it is given: {pictures} of 180 pictures, and {len(errors)} errors {errors[:1]}"); done()
