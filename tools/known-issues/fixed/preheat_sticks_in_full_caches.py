"""Four boxes with caches of 60 MB fill up with three films of 45 MB, two of which are being watched. A film of 22 MB is then
published with `--preheat`, which has it copied before all others. Two copies of it take a fifth of the caches, and a few seconds
of the boxes' lines, so the command must pass within two minutes. Control: caches of 200 MB. Takes 4 minutes."""

from rig import *

CONTROL = "control" in sys.argv[1:]
RUNG_BYTES = 100_000, 200_000, 400_000


def ladder(name, segments):
    """Returns its top playlist, and for each rung the hashes of its segments."""
    folder = W / "pkg" / name
    folder.mkdir(parents=True)
    top, rungs = "#EXTM3U\n", []
    for rung, size in enumerate(RUNG_BYTES):
        text, want = "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:4\n#EXT-X-PLAYLIST-TYPE:VOD\n", {}
        for number in range(segments):
            file, body = f"v{rung}_{number}.ts", random.randbytes(size)
            (folder / file).write_bytes(body)
            want[f"/{name}/{file}"] = sha(body)
            text += f"#EXTINF:4.0,\n{file}\n"
        (folder / f"v{rung}.m3u8").write_text(text + "#EXT-X-ENDLIST\n")
        top += f'#EXT-X-STREAM-INF:BANDWIDTH={2 * size},CODECS="avc1.4d401f,mp4a.40.2"\nv{rung}.m3u8\n'
        rungs.append(want)
    (folder / "top.m3u8").write_text(top)
    return folder / "top.m3u8", rungs


text = toml(1, 1, 400)
(W / "c.toml").write_text(text[: text.rindex("[[region.scheduler]]")])  # one shard, which has all the boxes
hc("init", "--config", W / "c.toml", must=True, quiet=True)
origin, scheduler = server("origin", 0), server("scheduler", 0)
up(*[node.start() for node in [server("control", index) for index in range(3)] + [origin, scheduler]])
boxes = [box(f"box{number}", "--slots", 2, "--cache-gb", 0.2 if CONTROL else 0.06) for number in range(4)]
watchers, newcomer = [viewer(f"watcher{number}") for number in range(2)], viewer("newcomer")
up(*[home.start() for home in boxes + watchers + [newcomer]])
wait("the boxes have joined", lambda: scheduler.m("scheduler_boxes") == len(boxes))

watched = {}
for number in range(3):
    top, rungs = ladder(f"old{number}", 64)
    hc("publish", top, "--title", f"old{number}", must=True, quiet=True)
    watched |= rungs[-1] if number < 2 else {}
load = Load(watchers, watched, gap=0.3)
time.sleep(20)
cached_mb = lambda: [int(home.m("box_cache_bytes") / 1e6) for home in boxes]
say("MB in the caches:", cached_mb())

top, rungs = ladder("film", 32)
preheat = hc("publish", top, "--title", "film", "--preheat", "--preheat-timeout-s", 120, quiet=True)
last_words = preheat.stderr.strip().splitlines()[-1]
if preheat.returncode and "not preheated" not in last_words:
    raise RuntimeError(last_words)
say("MB in the caches:", cached_mb())
load.stop()
origin.kill()
say("without the origin, each rung gives", [[newcomer.get(path)[0] for path in list(want)[::16]] for want in rungs])
check(preheat.returncode == 0, "the title is preheated" + (f", but: {last_words}" if preheat.returncode else ""))
done()
