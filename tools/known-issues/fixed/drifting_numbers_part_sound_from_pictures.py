"""ffmpeg cuts sound every 2 s, and pictures at key frames that are 2.4 s apart, as `-g 60` gives at 25 frames a second. After a minute
the sound's numbers are five ahead, though both playlists are equally long. Then one event's encoder restarts, and another is taken
over by a standby on a spare. Pictures and sound must stay equally long before and after the seam. But the lead in numbers is taken
for time that the pictures have missed: the restart puts 10 s of gaps in them, and the takeover repeats 12 s of them.
Control: key frames are 2 s apart."""

from live_lib import *

CONTROL = "control" in sys.argv
*_, home = small_cluster()


def encode(name, seed):
    (W / name).mkdir(exist_ok=True)
    return spawn(
        f"ffmpeg -nostdin -v error -re -f lavfi -i testsrc=s=96x54:r=25,noise=alls=9:allf=t:all_seed={seed}".split()
        + f"-re -f lavfi -i anoisesrc=seed={seed} -map 0:v -map 1:a -c:a aac -b:a 24k".split()
        + f"-c:v libx264 -preset ultrafast -pix_fmt yuv420p -b:v 40k -g {50 if CONTROL else 60}".split()
        + "-f hls -hls_time 2 -hls_playlist_type event -hls_flags temp_file -master_pl_name live.m3u8".split()
        + ["-var_stream_map", "v:0,agroup:a,name:pictures a:0,agroup:a,name:sound", "%v.m3u8"],
        f"ffmpeg-{name}",
        cwd=W / name,
    )


def follow(name, title, mode):
    wait("a top playlist", (W / name / "live.m3u8").exists)
    return publish(W / name / "live.m3u8", title, mode, "--end-after-s", 2, log=name)


def runs(late, path):
    """The recording's seconds between its discontinuities, and how many gaps it has."""
    wait("the end", lambda: b"#EXT-X-ENDLIST" in late.get(path)[1])
    segments, lengths = parse(late.get(path)[1].decode()), collections.Counter()
    for one in segments:
        lengths[one["dsn"]] += float(one["EXTINF"].split(",")[0])
    return [round(length, 1) for length in lengths.values()], sum("GAP" in one for one in segments)


began = now()
lone, main, spare = encode("lone", 1), encode("main", 2), encode("spare", 3)
publisher, primary = follow("lone", "restart", "--live"), follow("main", "takeover", "--live")
on_air(home, "/restart/live.m3u8")
on_air(home, "/takeover/live.m3u8")
second = follow("spare", "takeover", "--standby")
wait("a standby", lambda: "Standing by" in logged("spare"))
time.sleep(max(0, began + 61.5 - now()))

for process in lone, main, primary:
    process.kill()
    process.wait()
lone = encode("lone", 4)
wait("the takeover", lambda: "taking over" in logged("spare"))
time.sleep(9)
lone.terminate()
spare.terminate()
if publisher.wait(90) or second.wait(90):
    raise RuntimeError("a publisher failed")

late = viewer("late").start()
up(late)
for title in "restart", "takeover":
    (pictures, gaps), (sound, _) = (runs(late, f"/{title}/{name}.m3u8") for name in ("pictures", "sound"))
    check(
        len(pictures) == len(sound) and all(abs(one - other) < 5 for one, other in zip(pictures, sound)),
        f"{title}: pictures last as long as their sound: {pictures} s with {gaps} gaps, against {sound} s",
    )
done()
