"""A live publisher is away for longer than the window, and returns while the encoder has listed a segment on the lower rungs and not yet on the top one.
It is killed, and started again after 14 s. Argument `pause`: it is paused for 50 s instead. `longer`: no rung is ever late, but the top one lists 7 segments and the others 6.
`control`: it returns while the rungs are level."""
from crowd_lib import *
PROBE = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.*;
import java.time.Duration;
public class Probe {
    public static void main(String[] a) throws Exception {
        try (ViewerClient v = ViewerClient.connect(Path.of(a[0]), Path.of(a[1]), "east")) {
            Thread.sleep(1000); Title t = v.findTitle("tv");
            try { v.fetch(SegmentKey.of(t.id(), 2, Integer.MAX_VALUE), Duration.ofSeconds(4), false, false).get(); } catch (Exception e) {}
            int n = v.liveEdge(SegmentKey.rendition(SegmentKey.of(t.id(), 2, 0))).get() - 1;
            for (int track = 2; track < 5; track++) System.out.println("RUNG " + t.rungsBelow(track) + " " + java.util.HexFormat.of().formatHex(java.security.MessageDigest.getInstance("SHA-256")
                .digest(v.fetch(SegmentKey.of(t.id(), track, n), Duration.ofSeconds(8), false, false).get().content())));
        }
    }
}
"""
CONTROL, command = "control" in sys.argv, []
jobs = [thread(templates, 100), thread(lambda: command.extend(java(PROBE, "Probe")))]
sites_cluster("A", {"east": "A"}, cap=100); viewer = home("v", "--slots", 0).start(); [j.join() for j in jobs]; up(viewer)
D, WINDOW, T, made, flowing = W / "pkg" / "tv", 6, now(), {}, threading.Event()
for r in RUNGS: (D / r).mkdir(parents=True)
(D / "master.m3u8").write_text(master()); flowing.set()
until = lambda t: time.sleep(max(0, T + t - now()))
late = lambda n: 0
def encode(r):
    for n in range(100):
        until(2 * n); until(2 * n + late(n) * (r == "hi")); b = content("tv", 0, r, n); made[sha(b)] = f"{r}/s{n}"; (D / r / f"s{n}.ts").write_bytes(b); first = max(0, n - WINDOW + 1 - (r == "hi" and "longer" in sys.argv))
        (D / r / "t").write_text(f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n" + "".join(f"#EXTINF:2.0,\ns{k}.ts\n" for k in range(first, n + 1)))
        os.rename(D / r / "t", D / r / "i.m3u8")
for r in RUNGS: thread(encode, r)
until(4); pub = publisher("publisher", D / "master.m3u8", "tv", "--live").start(); wait("the channel", lambda: viewer.get("/tv/master.m3u8")[0] == 200)
def state(name):
    out = subprocess.run(list(map(str, [*command, C / "join.json", W / "homes" / name])), capture_output=True, text=True, timeout=60)
    found = [l.split()[1:] for l in out.stdout.splitlines() if l.startswith("RUNG")]
    if len(found) < 3: raise RuntimeError(out.stderr[-600:])
    s = dict(below_top=int(found[-1][0]), one_number_gives=[made.get(x) for _, x in found], automatic=b"hearthcast-auto" in ask(viewer, "top", "libmpv", "/tv/master.m3u8")[1])
    say(name, s); return s
time.sleep(4); before = state("before")
if before["below_top"] != 2 or not before["automatic"]: raise RuntimeError("no ladder to begin with")
n = int(now() - T) // 2 + 1; until(2 * n + 1.5)
pub.pause() if "pause" in sys.argv else pub.kill()
if not CONTROL and "longer" not in sys.argv: late = lambda n: 1.9  # for a while, the top rung is late by less than one segment
until(2 * n + (50.5 if "pause" in sys.argv else 16))
pub.resume() if "pause" in sys.argv else pub.start()
wait("the publisher's return", lambda: (W / "logs" / "publisher.log").read_text().count("skipped ahead") >= 3, 40); late = lambda n: 0
say("the publisher is back, and the encoder's rungs are level from now on"); time.sleep(25); after = state("after")
hc("set", "--cap-mbps", 0.35, must=True, exe=EXE); hc("status", exe=EXE); time.sleep(2)  # room for the lowest rung (0.06 Mbps), and not for the top one (0.4)
status, body, url = ask(viewer, "top", "libmpv", "/tv/master.m3u8"); rates = [int(x) for x in re.findall(r"BANDWIDTH=(\d+)", body.decode())]
url, at, got, began = uris(url, body)[rates.index(max(rates))], None, [], now()
while now() < began + 30:  # like mpv, which takes the variant with the most bandwidth, and stays on it
    status, body, url = ask(viewer, "live", "libmpv", url); first, items = playlist(body.decode()) if status == 200 else (0, [])
    at = at if not items else first + len(items) - 3 if at is None else max(at, first)
    if items and at < first + len(items): status, body, _ = ask(viewer, "live", "libmpv", urljoin(url, items[at - first][0])); got.append(made.get(sha(body), status)); at += 1
    else: time.sleep(.5)
say("30 s of a shortage:", got)
check(after["below_top"] == 2 and len({str(x).split("/")[-1] for x in after["one_number_gives"]}) == 1, f"the rungs still form a ladder ({after})")
check(sum(isinstance(x, str) for x in got) >= 13, f"a player is given lower rungs in a shortage, and plays on ({sum(isinstance(x, str) for x in got)} segments of 2 s in 30 s)")
done()
