"""A live MPD has an ad period whose representation has an id of its own. A standby on the same encoder takes over while
the ad is still in the window. It lists the ad again as the last period, and the stream's end is then cut back to it."""

from live_lib import *

control = "control" in sys.argv  # no standby
*_, home = small_cluster()
ad = [10**6]
encoder = DashEncoder(
    "A", lambda n: ("one", ["video"]) if n < ad[0] else ("ad", ["advert"]) if n < ad[0] + 4 else ("two", ["video"]), window=30
).start()
first = publish(encoder.top, "tv", "--live", log="first")
on_air(home, "/tv/live.mpd")
if not control:
    standby(encoder.top, "tv", "second")


def look():
    root, segments = mpd(home.get("/tv/live.mpd")[1])
    periods = {}
    for s in segments:
        periods.setdefault(s["period"], []).append(s)
    return root, segments, [f"{id}: {ss[0]['rep']} {ss[0]['start']:.0f}-{ss[-1]['start'] + 2:.0f} s" for id, ss in periods.items()]


ad[0] = encoder.n + 1
wait("the programme after the ad", lambda: len(look()[2]) == 3)
say("periods:", look()[2])
if not control:
    first.kill()
    wait("the takeover", lambda: "taking over" in logged("second"))
time.sleep(12)
_, segments, periods = look()
say("periods:", periods)
starts = [s["start"] for s in segments]
check(starts == sorted(set(starts)), f"periods are in order of time, and no time is listed twice: {periods}")
encoder.end()
root = wait("the end", lambda: (r := look()[0]).get("type") == "static" and [r], 60)[0]
lasts = seconds(root.get("mediaPresentationDuration"))
check(lasts >= 2 * encoder.n - 2, f"the ended MPD lasts as long as the encoder's: {lasts:.0f} s of {2 * encoder.n} s")
done()
