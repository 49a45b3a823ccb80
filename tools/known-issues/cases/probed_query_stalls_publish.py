"""A public source's script answers 500 if a parameter is missing. The publisher leaves each out to see what it does, and then
retries its own broken requests as if the source were in trouble. With `control`, the script answers 400."""
from sources2_lib import *
sh(WWW / "film", f"{FFMPEG} {PICTURE} -t 20 {H264} -hls_time 2 -hls_playlist_type vod -hls_segment_filename s%d.ts top.m3u8"); top = WWW / "film/top.m3u8"
top.write_text(re.sub(r"s(\d+)\.ts", lambda m: f"{m[0]}?start={2 * int(m[1])}&end={2 * int(m[1]) + 2}", top.read_text())); status = 400 if CONTROL else 500
url = nginx(f'location ~ \\.ts$ {{ if ($args !~ "start=.*end=") {{ return {status}; }} }}'); stage(); began = now()
p = spawn([HC, "publish", url + "/film/top.m3u8", "--title", "film", "--public-urls", "--cluster", C], "film")
while p.poll() is None and now() < began + 60: time.sleep(.2)
check(p.poll() == 0, f"ten small segments are published within a minute: status {p.poll()} after {now() - began:.0f} s, and {logged('access').count(f' {status} ')} requests that no manifest lists; it said {logged('film')[-200:]!r}"); done()
