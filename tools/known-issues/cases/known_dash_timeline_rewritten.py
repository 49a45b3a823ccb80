"""Origins crash in turn, so a standby on another encoder adopts an old index. In the MPD that a running gateway
then sends, times that players already had belong to another period and name other segments."""

from live_lib import *

control = "control" in sys.argv  # only the publisher dies
_, _, org, _, home = small_cluster(origins=2)
a, b = (DashEncoder(name, lambda n: ("0", ["video"]), window=30).start() for name in "AB")
first = publish(a.top, "tv", "--live", log="first")
on_air(home, "/tv/live.mpd")
standby(b.top, "tv", "second")
had, clashes, fetched = [], [], set()


def watch(s):
    until = now() + s
    while now() < until:
        st, text, _ = home.get("/tv/live.mpd")
        for seg in mpd(text)[1] if st == 200 else []:
            if seg["uri"].split("?")[0] in fetched:
                continue
            st, body, _ = home.get("/tv/" + seg["uri"])
            if st != 200:
                continue
            fetched.add(seg["uri"].split("?")[0])
            new = (seg["start"], seg["period"], made(body)[::2])
            clashes.extend((old, new) for old in had if abs(old[0] - new[0]) < 0.9 and old[2] != new[2])
            had.append(new)
        time.sleep(0.5)


watch(4)
if not control:
    org[1].kill()
watch(16)
first.kill()
if not control:
    org[0].kill()
    org[1].start()
wait("the takeover", lambda: "taking over" in logged("second"))
watch(15)
if not any(who == "B" for _, _, (who, _) in had):
    raise RuntimeError("the standby's segments never played")
check(not clashes, f"a time on the timeline never names a second segment: {len(clashes)} did; (start, period, segment): {clashes[:1]}")
done()
