"""One programme ends and the next begins between two reloads. A player that sends no `User-Agent`, and an unknown one
that started at a rung, play on into the next. Both follow redirects. With `control`, they call themselves mpv."""
from suspects_lib import *

*_, home = small_cluster()
class Watcher:
    def __init__(s, title, playlist, agent, rungs):
        s.title, s.url, s.rungs, s.seen, s.ended = title, f"/{title}/{playlist}", rungs, {}, False
        s.headers = {"User-Agent": "libmpv" if CONTROL else agent} if agent or CONTROL else {}
    def begin(s, name):
        s.encoder = Encoder(name, f"{s.title}-{name}", rungs=s.rungs, seconds=6); s.encoder.start()
        s.publisher = publish(s.encoder.top, s.title, "--live", "--end-after-s", "1")
    def reload(s):
        status, body, head = home.get(s.url, s.headers)
        if status == 307: s.url = urllib.parse.urljoin(s.url, head["location"]); return s.reload()
        for seg in parse(body.decode()) if status == 200 and not s.ended else []:
            status, content = play(home, urllib.parse.urljoin(s.url, seg["uri"]))
            if status == 200: s.seen[made(content)[0], seg["msn"]] = True
        s.ended |= b"#EXT-X-ENDLIST" in body
watchers = {"no User-Agent": Watcher("lone", "live.m3u8", None, None), "an unknown player at a rung": Watcher("ladder", "low.m3u8", "SomeTV/2.1", ["low", "high"])}
for w in watchers.values(): w.begin("first")
for w in watchers.values(): wait("three segments", lambda: w.reload() or len(w.seen) >= 3)
for w in watchers.values(): w.reload()
began = now(); was = {w: edition(w.title) for w in watchers.values()}
for w in watchers.values(): w.encoder.end()
for w in watchers.values(): w.publisher.wait(60); w.begin("second")
for w in watchers.values(): wait("the next programme", lambda: edition(w.title) != was[w])
say(f"{now() - began:.1f} s pass between two reloads; segments take 6 s")
for _ in range(6):
    for w in watchers.values(): w.reload()
    time.sleep(2)
for who, w in watchers.items():
    check(all(name == "first" for name, _ in w.seen), f"{who}: it gets its own programme's end, and not the next: it was given {list(w.seen)}; an end: {w.ended}")
done()
