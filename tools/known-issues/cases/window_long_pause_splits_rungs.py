"""A live publisher is paused for about one window, while its encoder lists the top rung 1 s after the others.
Argument `restarted`: the encoder had restarted once before. `control`: the pause is 1 s longer, so that every rung loses the same segment."""
from crowd_lib import *
making = thread(templates, 90); sites_cluster("A", {"east": "A"}, cap=100); viewer = home("v", "--slots", 0).start(); making.join(); up(viewer)
D, ORDER, WINDOW, T = W / "pkg" / "tv", RUNGS, 6, now()
for r in ORDER: (D / r).mkdir(parents=True)
(D / "master.m3u8").write_text("#EXTM3U\n" + "".join(f'#EXT-X-STREAM-INF:BANDWIDTH={KBYTES[r] * 4800},CODECS="avc1.42c00a,mp4a.40.2"\n{r}/i.m3u8\n' for r in ORDER))
until = lambda t: time.sleep(max(0, T + t - now()))
restart = 10 ** 6
def encode(r):
    """Segment n is listed at 2n s, or on the top rung 1 s later. Names go on after a restart, and numbers start again."""
    for n in range(90):
        until(2 * n + (r == "hi")); (D / r / f"s{n}.ts").write_bytes(content("tv", 0, r, n))
        base = restart if n >= restart else 0; first = max(base, n - WINDOW + 1)
        (D / r / "t").write_text(f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first - base}\n" + "".join(f"#EXTINF:2.0,\ns{k}.ts\n" for k in range(first, n + 1)))
        os.rename(D / r / "t", D / r / "i.m3u8")
for r in ORDER: thread(encode, r)
until(4); pub = publisher("publisher", D / "master.m3u8", "tv", "--live").start(); wait("the channel", lambda: viewer.get("/tv/master.m3u8")[0] == 200)
seen = collections.defaultdict(dict)
def watch():
    while True:
        for r in ORDER:
            status, body, _ = ask(viewer, "live", "test", f"/tv/{r}/i.m3u8")
            first, items = playlist(body.decode()) if status == 200 else (0, [])
            for i, (uri, breaks, gap) in enumerate(items):
                if not gap: seen[int(re.search(r"s(\d+)\.ts", uri)[1])][r] = first + i, breaks
        time.sleep(.5)
thread(watch); n = int(now() - T) // 2 + 4
if "restarted" in sys.argv: restart = n; n += 10
until(2 * n + 1.7); pub.pause(); say("paused after segment", n)
until(2 * (n + WINDOW + 1) + .1 + ("control" in sys.argv)); pub.resume(); time.sleep(45)
whole = {k: v for k, v in sorted(seen.items()) if len(v) == 3}
for k, v in whole.items():
    if k >= n: say(f"s{k}.ts has (number, discontinuities)", v)
if max(whole) < n + 20 or any(len(set(v.values())) > 1 for k, v in whole.items() if k <= n): raise RuntimeError("the channel did not run as planned")
say("numbered differently, which HLS allows:", [k for k, v in whole.items() if len({x[0] for x in v.values()}) > 1])
check(not (bad := [k for k, v in whole.items() if len({x[1] for x in v.values()}) > 1]), f"the same 2 s have the same count of discontinuities on every rung (not so: {bad}, of up to {max(whole)})")
done()
