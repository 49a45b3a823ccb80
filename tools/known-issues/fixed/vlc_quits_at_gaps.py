"""VLC plays live HLS in fMP4, whose encoder skips three numbers, which players get as gaps. With `control` it skips none."""
from live_lib import *

www, out = W / "www", W / "out"
www.mkdir(); out.mkdir(); out.chmod(0o777)
subprocess.run(f"ffmpeg -v error -f lavfi -i testsrc2=s=160x96:r=10 -f lavfi -i sine -t 300 -c:v libx264 -preset ultrafast -g 20 -pix_fmt yuv420p -c:a aac"
               f" -f hls -hls_time 2 -hls_list_size 0 -hls_segment_type fmp4 -hls_segment_filename {www}/s%d.m4s {www}/all.m3u8".split(), check=True)
*_, home = small_cluster()
began, skips_at = now(), 10 ** 6
def made(): return 6 + int((now() - began) / 2)
def encode():
    while True:
        end = made(); first, skipped = (max(end - 6, skips_at), 3) if end > skips_at else (end - 6, 0)
        (www / "next").write_text(f'#EXTM3U\n#EXT-X-VERSION:8\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first + skipped}\n#EXT-X-MAP:URI="init.mp4"\n'
                                  + "".join(f"#EXTINF:2.0,\ns{n}.m4s\n" for n in range(first, end)))
        (www / "next").rename(www / "live.m3u8"); time.sleep(.2)
threading.Thread(target=encode, daemon=True).start()
publish(www / "live.m3u8", "tv", "--live"); on_air(home, "/tv/live.m3u8")
vlc = spawn(["setpriv", "--reuid=65534", "--regid=65534", "--clear-groups", "vlc", "-I", "dummy", "--play-and-exit", "--aout=adummy", "--vout=yuv", f"--yuv-file={out}/frames",
             "--no-drop-late-frames", "--no-skip-frames", f"http://127.0.0.1:{home.port + 4}/tv/live.m3u8"], "vlc", stdin=subprocess.DEVNULL, env={**os.environ, "HOME": str(out)})
def shown(): return len(set((out / "frames").read_bytes().split(b"FRAME\n")[1:])) / 10 if (out / "frames").exists() else 0
wait("VLC plays", lambda: shown() > 4)
if "control" not in sys.argv: skips_at = made() + 1
time.sleep(35); before = shown(); time.sleep(15)
check(shown() - before > 8, f"VLC plays on: it shows {shown() - before:.0f} s of the 15 that begin 35 s after the gap; its exit status is {vlc.poll()}")
done()
