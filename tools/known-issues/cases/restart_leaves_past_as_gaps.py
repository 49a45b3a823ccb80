"""An event has run for 20 minutes when its publisher starts. That is restarted while it fills in the past, and the rest
stays gaps for good, though the source has it all. With `control`, it is restarted once the past is filled in."""
from suspects_lib import *

*_, home = small_cluster(); began, is_slow = now() - 1200, [not CONTROL]
def answer(h):
    if h.path.endswith(".ts"): time.sleep(.2 * is_slow[0]); return h.reply(200, ts(h.path, 20))
    return h.reply(200, ("#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:6\n#EXT-X-PLAYLIST-TYPE:EVENT\n" + "".join(f"#EXTINF:6.0,\ns{n}.ts\n" for n in range(int((now() - began) / 6)))).encode())
url = Store(9000, {}, answer).url + "/tv/live.m3u8"
def listed(): segments = parse(text_of(home, "/tv/live.m3u8")); return sum("GAP" in s for s in segments), len(segments)
def is_whole(): gaps, count = listed(); return count >= 200 and not gaps
first = publish(url, "tv", "--live", log="first"); on_air(home, "/tv/live.m3u8"); was = edition("tv")
if CONTROL: wait("the past", is_whole, 150)
say("gaps and segments:", listed()); first.terminate(); first.wait(); is_slow[0] = False
publish(url, "tv", "--live", log="second"); wait("the new edition", lambda: edition("tv") != was); time.sleep(3); before = listed()[0]
within(45, is_whole); gaps, count = listed()
check(count >= 200 and gaps < max(1, before), f"the past is filled in: {before} gaps at the restart, and later {gaps} of {count} segments"); done()
