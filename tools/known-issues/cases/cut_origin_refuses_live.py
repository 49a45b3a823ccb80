"""One of two origins loses its way to the other servers' admin ports, as in the runbook. Live viewers must still be served,
since the other origin has every segment and is idle. The control kills that origin instead."""

from history_lib import *

PROGRAM = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.Path;
import java.time.Duration;

/** Twelve homes, each of which fetches every segment of the channel once the edge shows it. */
public class Watchers {
    static void watch(ViewerClient viewer, int home) throws Exception {
        Title title = viewer.findTitle("tv");
        for (; title == null || title.tracks().size() < 5; title = viewer.findTitle("tv")) Thread.sleep(500);
        long beyond = SegmentKey.of(title.id(), title.lowest(2), Integer.MAX_VALUE);
        for (int next = -1; ; Thread.sleep(300)) {
            viewer.fetch(beyond, Duration.ofSeconds(2), false, false).exceptionally(e -> null).get();
            int edge = viewer.liveEdge(SegmentKey.rendition(beyond)).get();
            for (next = Math.max(next, Math.max(0, edge - 2)); next <= edge; next++) {
                double began = System.nanoTime() / 1e9;
                String result = viewer.fetch(SegmentKey.withSequence(beyond, next), Duration.ofSeconds(4), false, false)
                        .handle((f, e) -> f != null ? "played" : e instanceof RefusedException r ? r.reason().name() : "error").get();
                System.out.println("fetch " + began + " " + home + " " + result);
            }
        }
    }
    public static void main(String[] a) throws Exception {
        for (int h = 0; h < 12; h++) {
            int home = h;
            ViewerClient viewer = ViewerClient.connect(Path.of(a[0]), Path.of(a[1], "home" + home), null);
            new Thread(() -> { try { watch(viewer, home); } catch (Exception e) { e.printStackTrace(); } }).start();
        }
    }
}
"""
ctl, led, org, sch = regions_cluster(regions=["r"], schedulers=1, origins=2, cap=400, start=False)
up(*[n.start() for n in ctl + org + sch["r"]])
publisher = Node("publisher", ["publish", encoder("tv"), "--title", "tv", "--live", "--cluster", C], 0, None).start()
spawn([*java(PROGRAM, "Watchers"), C / "join.json", W / "app"], "app")


def fetches(since):
    lines = map(str.split, (W / "logs" / "app.log").read_text().splitlines())
    return [(int(x[2]), x[3]) for x in lines if x[:1] == ["fetch"] and float(x[1]) - T0 > since]


wait("every home plays", lambda: len({home for home, result in fetches(now() - 4) if result == "played"}) == 12)
began = now()
time.sleep(15)
say("before:", dict(collections.Counter(result for _, result in fetches(began))))
others = ctl + sch["r"] + [org[0], publisher]
if sys.argv[1:] == ["control"]:
    org[1].kill()
else:
    drop(f"{sent_by([org[1]])} tcp dport {braces(n.port + 1 for n in others)}", f"{sent_by(others)} tcp dport {org[1].port + 1}")
time.sleep(10)  # the first moments of either fault are not judged
began = now()
time.sleep(45)
rows = fetches(began)
refused = [row for row in rows if row[1] != "played"]
say(
    "origin-1's /health:", get(org[1].port + 2, "/health")[:2], "; lending:", org[1].m("origin_lending"), f"; load {os.getloadavg()[0]:.0f}"
)
check(
    rows and not refused,
    f"the channel is served: {dict(collections.Counter(result for _, result in rows))}; {len({home for home, _ in refused})} of 12 homes were refused",
)
done()
