"""In a shortage, a live publisher is paused for 50 s. It wakes while the encoder has listed a segment on the upper rungs and not yet on the lowest.
A library home follows the top rung with `mayDowngrade`. Control is down meanwhile. Argument `told`: it is up. `control`: it wakes while the rungs are level."""
from crowd_lib import *
VIEWER = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.*;
import java.time.Duration;
public class Viewer {
    static String hash(Fetched f) throws Exception { return java.util.HexFormat.of().formatHex(java.security.MessageDigest.getInstance("SHA-256").digest(f.content())); }
    /** With further arguments, it fetches just those numbers, on the top rung only. */
    public static void main(String[] a) throws Exception {
        try (ViewerClient v = ViewerClient.connect(Path.of(a[0]), Path.of(a[1]), "east")) {
            Title t = v.findTitle("tv"); int top = 2;
            for (int i = 2; i < a.length; i++) System.out.println(a[i] + " " + hash(v.fetch(SegmentKey.of(t.id(), top, Integer.parseInt(a[i])), Duration.ofSeconds(20), false, false).get()));
            for (int last = -1; a.length == 2; Thread.sleep(200)) try {
                try { v.fetch(SegmentKey.of(t.id(), top, Integer.MAX_VALUE), Duration.ofSeconds(2), false, false).get(); } catch (Exception e) {}
                int edge = v.liveEdge(SegmentKey.rendition(SegmentKey.of(t.id(), top, 0))).get();
                if (edge > last) System.out.println("GOT " + edge + " " + hash(v.fetch(SegmentKey.of(t.id(), top, last = edge), Duration.ofSeconds(2), false, true).get()));
            } catch (java.util.concurrent.ExecutionException e) { System.out.println(last + " " + e.getCause()); }
        }
    }
}
"""
command, ORDER = [], RUNGS[::-1]
jobs = [thread(templates, 100), thread(lambda: command.extend(java(VIEWER, "Viewer")))]
ctl, *_ = sites_cluster("A", {"east": "A"}, cap=1); [j.join() for j in jobs]
D, WINDOW, T, made = W / "pkg" / "tv", 6, now(), {}
for r in RUNGS: (D / r).mkdir(parents=True)
scale = lambda r: 1 if r == "lo" else 8  # 0.06, 1.2 and 3.2 Mbps, under a cap of 1
(D / "master.m3u8").write_text("#EXTM3U\n" + "".join(f'#EXT-X-STREAM-INF:BANDWIDTH={KBYTES[r] * 4800 * scale(r)},CODECS="avc1.42c00a,mp4a.40.2"\n{r}/i.m3u8\n' for r in ORDER))
until, late = lambda t: time.sleep(max(0, T + t - now())), None
def encode(r):
    for n in range(100):
        b = content("tv", 0, r, n, scale(r)); made[sha(b)] = f"{r}/s{n}"; until(2 * n + 1.5 * (r == "lo" and n == late)); (D / r / f"s{n}.ts").write_bytes(b); first = max(0, n - WINDOW + 1)
        (D / r / "t").write_text(f"#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:{first}\n" + "".join(f"#EXTINF:2.0,\ns{k}.ts\n" for k in range(first, n + 1)))
        os.rename(D / r / "t", D / r / "i.m3u8")
for r in RUNGS: thread(encode, r)
until(4); pub = publisher("publisher", D / "master.m3u8", "tv", "--live").start(); wait("the channel", lambda: "/tv/master" in (W / "logs" / "publisher.log").read_text())
app = application("viewer", command, C / "join.json", W / "homes" / "viewer").start()
got = lambda: {int(n): made.get(x, "unknown/bytes") for n, x in re.findall(r"GOT (\d+) (\w{64})", (W / "logs" / "viewer.log").read_text())}
wait("downgrades", lambda: sum(x.startswith("lo") for x in got().values()) >= 3, 40)
n = int(now() - T) // 2 + 1; late = None if "control" in sys.argv else n + 25
until(2 * n + 1.5); pub.pause()
for c in ctl if "told" not in sys.argv else []: c.kill()
until(2 * n + 50.5); pub.resume(); time.sleep(26); app.kill()
if "told" not in sys.argv: up(*[c.start() for c in ctl])
hc("set", "--cap-mbps", 200, must=True, exe=EXE); played = dict(list(got().items())[-14:])
out = subprocess.run(list(map(str, [*command, C / "join.json", W / "homes" / "judge", *played])), capture_output=True, text=True, timeout=90, check=True).stdout
pairs = [(made[l.split()[1]], played[int(l.split()[0])]) for l in out.splitlines()]
say("(asked for, was given):", pairs, "; load", round(os.getloadavg()[0])); say("refused:", re.findall(r"(\d+) \S+RefusedException", (W / "logs" / "viewer.log").read_text()))
wrong = [p for p in pairs if p[0].split("/")[1] != p[1].split("/")[1]]
check(not wrong, f"a downgrade gives the moment that was asked for (asked for, was given: {wrong})")
done()
