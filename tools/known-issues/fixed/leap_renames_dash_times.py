"""Origins crash in turn, so a standby on another encoder adopts an old index, and leaps. A client that reloads the MPD from its first
URL then gets other segments for times that it has had. Control: it follows the MPD's Location. Takes 2 minutes."""

import html
import re
import urllib.parse

from live_lib import *

_, _, org, _, home = small_cluster(origins=2)
a, b = (DashEncoder(name, lambda n: ("0", ["video"]), window=30).start() for name in "AB")
first = publish(a.top, "tv", "--live", log="first"); on_air(home, "/tv/live.mpd"); standby(b.top, "tv", "second")
had, clashes, fetched = [], [], set()
url = "/tv/live.mpd"
def watch(s):
    global url
    until = now() + s
    while now() < until:
        st, text, _ = home.get(url)
        if "control" in sys.argv and (moved := re.search(rb"<Location>(.*?)</Location>", text)):
            url = urllib.parse.urljoin(url, html.unescape(moved[1].decode()))
        for seg in mpd(text)[1] if st == 200 else []:
            if seg["uri"].split("?")[0] in fetched: continue
            st, body, _ = home.get("/tv/" + seg["uri"])
            if st != 200: continue
            fetched.add(seg["uri"].split("?")[0]); new = (seg["start"], seg["period"], made(body)[::2])
            clashes.extend((old, new) for old in had if abs(old[0] - new[0]) < .9 and old[2] != new[2]); had.append(new)
        time.sleep(.5)
watch(4)
org[1].kill()
watch(16); first.kill()
org[0].kill(); org[1].start()
wait("the takeover", lambda: "taking over" in logged("second")); watch(15)
if not any(who == "B" for _, _, (who, _) in had): raise RuntimeError("the standby's segments never played")
check(not clashes, f"a time on the timeline never names a second segment: {len(clashes)} did; (start, period, segment): {clashes[:1]}")
done()
