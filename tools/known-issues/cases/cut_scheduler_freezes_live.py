"""One of a region's two schedulers is cut off from the origins, while homes still reach it. A live channel must go on, and must
start, in every home. With `servers` it is cut off from all other servers. The control cuts it off from everyone."""

from history_lib import *

control = sys.argv[1:] == ["control"]
ctl, led, org, sch = regions_cluster(regions=["r"], schedulers=2, origins=1, cap=400, start=False)
servers = ctl + org + sch["r"]
up(*[n.start() for n in servers])
homes = [viewer(f"home{i}").start() for i in range(3)]
up(*homes)
spawn([HC, "publish", encoder("tv"), "--title", "tv", "--live", "--cluster", C], "publisher")


def asked_by(home):
    """The scheduler that this home asks for the live edge."""
    wait("the channel plays", lambda: home.get("/tv/lo/i.m3u8")[0] == 200)
    before = {s: s.m("scheduler_asks_total") for s in sch["r"]}
    for _ in range(8):
        home.get("/tv/lo/i.m3u8")
        time.sleep(0.3)
    time.sleep(1)
    return max(before, key=lambda s: s.m("scheduler_asks_total") - before[s])


moved, answers = {}, collections.Counter()


def play(home):
    seen = set()
    while True:
        status, body, _ = home.get("/tv/lo/i.m3u8")
        answers[home.name, status, "" if status == 200 else body[:40].decode()] += 1
        for uri in [l for l in body.decode().split() if l[0] != "#"][-2:] if status == 200 else []:
            if uri not in seen and home.get("/tv/lo/" + uri)[0] == 200:
                seen.add(uri)
                moved[home] = now()
        time.sleep(1)


asks = {home: asked_by(home) for home in homes}
scheduler = collections.Counter(asks.values()).most_common(1)[0][0]
watcher, joiner = [home for home in homes if asks[home] is scheduler][:2]
up(joiner.kill().start())  # so that it knows nothing of the channel
threading.Thread(target=play, args=(watcher,), daemon=True).start()
time.sleep(8)

others = [n for n in servers if n is not scheduler] if sys.argv[1:] == ["servers"] else org
heal = drop(
    *(
        [sent_by([scheduler]), sent_to([scheduler])]
        if control
        else [f"{sent_by([scheduler])} {sent_to(others)}", f"{sent_by(others)} {sent_to([scheduler])}"]
    )
)
say(scheduler.name, "is cut off")
time.sleep(5)
moved[joiner], longest = now(), collections.Counter()
threading.Thread(target=play, args=(joiner,), daemon=True).start()
for _ in range(60):
    time.sleep(1)
    for home in moved:
        longest[home] = max(longest[home], now() - moved[home])
say(
    "answers to playlist requests:",
    dict(answers),
    "; the scheduler's /health:",
    get(scheduler.port + 2, "/health")[:2],
    f"; load {os.getloadavg()[0]:.0f}",
)
check(longest[watcher] < 20, f"the home that was watching waited at most {longest[watcher]:.0f} s for a segment")
check(longest[joiner] < 20, f"the home that tuned in waited at most {longest[joiner]:.0f} s for a segment")
heal()
healed = now()
wait("both play again", lambda: min(moved.values()) > healed)
say(f"both play {now() - healed:.0f} s after the cut has healed")
done()
