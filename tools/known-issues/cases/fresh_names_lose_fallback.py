"""ffmpeg names each live segment by its date, number and size, so no name ever comes twice. Once 256 have expired, every new one
gets ?hearthcast-version, and a gateway never redirects those: when the servers go, players get 503 though there is a fallback.
With `control`, the names have only a number. It takes three and a half minutes."""
from sources2_lib import *
RUNGS = 8; (_, _, origins, schedulers), home = stage(); url = nginx()
names = "-hls_segment_filename v%v-%d.ts" if CONTROL else "-strftime 1 -hls_flags second_level_segment_index+second_level_segment_size -hls_segment_filename v%v-%Y%m%d-%%d-%%s.ts"
start(WWW / "tv", f"{FFMPEG} -re {PICTURE} {'-map 0:v ' * RUNGS} -s 96x54 {H264} " + " ".join(f"-b:v:{i} {30 + 10 * i}k" for i in range(RUNGS))
    + f" -hls_time 1 -hls_list_size 8 {names} -master_pl_name top.m3u8 -var_stream_map '{' '.join(f'v:{i}' for i in range(RUNGS))}' v%v.m3u8")
live(WWW / "tv/top.m3u8", "tv"); text_of(home, "/tv/top.m3u8"); hc("set", "--title", "tv", "--fallback", url + "/tv/top.m3u8", must=True)
began = now()
while now() < began + 180: text = text_of(home, "/tv/v3.m3u8"); time.sleep(1)
uris = listed("/tv/", text)[-4:]; say("players are given", uris)
for n in schedulers + origins: n.kill()
got = [(status, head.get("location")) for status, _, head in map(home.get, uris)]
check(all(status in (200, 302) for status, _ in got), f"with no scheduler, a segment whose name was never reused is redirected to the fallback: {got}"); done()
