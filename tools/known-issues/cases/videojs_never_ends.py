"""Video.js 8 watches a live HLS ladder to its end, at a gateway and from nginx. At the gateway it must end too.
Control: the publisher has --end-after-s 0."""
from clients_lib import *

origin, home = start(); nginx()
encoder = ffmpeg("tv", f"{sources(50, live=True)} -map 0:v -map 1:a -map 0:v -map 1:a {X264} -s:v:1 160x90 -b:v:0 600k -b:v:1 150k -f hls -hls_time 2 "
    "-hls_list_size 8 -hls_flags temp_file+program_date_time -master_pl_name master.m3u8 -var_stream_map 'v:0,a:0 v:1,a:1' v%v.m3u8", live=True)
publisher = spawn([HC, "publish", PKG / "tv/master.m3u8", "--title", "tv", "--live", *(["--end-after-s", 0] if CONTROL else []), "--cluster", C], "publisher")
wait("the channel", lambda: home.get("/tv/master.m3u8")[0] == 200); time.sleep(8)
page, beside = Page("video", url(home, "tv/master.m3u8")), Page("video", plain("tv/master.m3u8"))
wait("both play", lambda: page.frames() > 50 and beside.frames() > 50, 40)
if encoder.poll() is not None: raise RuntimeError("the channel ended before they played")
encoder.wait(); wait("the end from nginx", lambda: beside.state["ended"], 40)
publisher.wait(60); rung = links(home, "/tv/master.m3u8")[0]
wait("the end at the gateway", lambda: b"#EXT-X-ENDLIST" in follow(home, rung)[1], 30)
limit = now() + 30
while now() < limit and not page.state["ended"]: time.sleep(.5)
check(page.state["ended"], f"Video.js ends within 30 s of the gateway's EXT-X-ENDLIST: {page.state}")
page.close(); beside.close(); done()
