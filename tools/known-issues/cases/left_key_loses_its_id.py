"""A public playlist is fetched as show.m3u8?id=42, and names two keys at a key server as key?id=1 and key?id=2. With --public-urls
--leave-keys both lose their query, in silence, and the title cannot be played. With `control`, the playlist is show.m3u8?film=42."""
from sources2_lib import *
(WWW / "keys").mkdir(); _, home = stage(); url = nginx("", "location = /key { try_files /keys/$arg_id =404; }")
for n in (1, 2):
    (WWW / f"keys/{n}").write_bytes(os.urandom(16)); (W / "info").write_text(f"http://127.0.0.1:9001/key?id={n}\n{WWW}/keys/{n}\n")
    sh(WWW / "film", f"{FFMPEG} {PICTURE} -t 4 {H264} -hls_time 2 -start_number {2 * n - 2} -output_ts_offset {4 * n} -hls_key_info_file {W}/info -hls_playlist_type vod -hls_segment_filename s%d.ts {n}.m3u8")
one, two = ((WWW / f"film/{n}.m3u8").read_text() for n in (1, 2))
(WWW / "film/show.m3u8").write_text(one.replace("#EXT-X-ENDLIST\n", "") + two[two.index("#EXT-X-KEY"):])
def frames(source): return sum(l[0] != "#" for l in subprocess.run([*FFMPEG.split(), "-i", source, "-f", "framecrc", "-"], capture_output=True, text=True, timeout=60).stdout.splitlines())
top = url + "/film/show.m3u8?" + ("film=42" if CONTROL else "id=42")
if frames(top) != 200: raise RuntimeError("the source does not play")
if hc("publish", top, "--title", "film", "--public-urls", "--leave-keys", must=CONTROL).returncode == 0:  # A refusal is honest.
    keys = re.findall(r'URI="([^"]*)"', text_of(home, "/film/show.m3u8")); n = frames(f"http://127.0.0.1:{home.port + 4}/film/show.m3u8")
    check(n == 200, f"a title that is published plays: ffmpeg gets {n} of 200 frames, with the keys {keys}")
done()
