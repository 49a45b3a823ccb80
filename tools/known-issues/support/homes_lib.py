"""Many library homes in one JVM, each of which records what it asked for and got."""

from history_lib import *

CONTROL = "control" in sys.argv[1:]
PROGRAM = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.*;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.*;

/** Arguments: JOIN DATA REGION HOMES MODE TITLE AHEAD_S PERIOD_MS DOWNGRADE DEADLINE_S. */
public class Homes {
    static String[] a;
    static double now() { return System.nanoTime() / 1e9; }
    static void fetch(ViewerClient v, int home, long key, boolean startup) throws Exception {
        double began = now();
        Object got = v.fetch(key, Duration.ofSeconds(Integer.parseInt(a[9])), startup, Boolean.parseBoolean(a[8])).handle((f, e) -> f != null ? f : (Object) e).get();
        double took = now() - began;
        System.out.println("{\"t\":" + began + ",\"took\":" + took + ",\"home\":" + home + ",\"seq\":" + SegmentKey.sequence(key) + ",\"track\":" + SegmentKey.track(key) + ",\"result\":\""
            + (got instanceof Fetched f ? "played\",\"got\":" + SegmentKey.track(f.segment()) + ",\"n\":" + f.content().length + ",\"central\":" + f.centralBytes() + ",\"sha\":\""
                + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(f.content())) : got instanceof RefusedException r ? r.reason() : "error " + got.getClass()) + "\"}");
    }
    static void run(ViewerClient v, int home) throws Exception {
        Title t = v.findTitle(a[5]);
        for (; t == null || t.tracks().size() < 5; t = v.findTitle(a[5])) Thread.sleep(500);
        v.readAhead(Duration.ofSeconds(Integer.parseInt(a[6])));
        int top = t.top(2); Random r = new Random(); long period = Long.parseLong(a[7]);
        Thread.sleep(r.nextInt(2000));
        if (a[4].equals("live")) {  // fetches each segment once the edge shows it
            long beyond = SegmentKey.of(t.id(), top, Integer.MAX_VALUE);
            for (int next = -1; ; Thread.sleep(300)) {
                v.fetch(beyond, Duration.ofSeconds(2), false, false).exceptionally(e -> null).get();
                int edge = v.liveEdge(SegmentKey.rendition(beyond)).get();
                for (next = Math.max(next, Math.max(0, edge - 2)); next <= edge; next++) fetch(v, home, SegmentKey.withSequence(beyond, next), false);
            }
        }
        for (int n = t.tracks().get(top).segments(), first = r.nextInt(n), i = first; ; i++) {
            double began = now();
            fetch(v, home, SegmentKey.of(t.id(), top, i % n), i == first);
            Thread.sleep((long) Math.max(0, period - 1000 * (now() - began)));
        }
    }
    public static void main(String[] args) throws Exception {
        a = args;
        for (int h = 0; h < Integer.parseInt(a[3]); h++) {
            int home = h;
            ViewerClient v = ViewerClient.connect(Path.of(a[0]), Path.of(a[1], "home" + home), a[2]);
            new Thread(() -> { try { run(v, home); } catch (Exception e) { e.printStackTrace(); } }).start();
        }
    }
}
"""
_cmd = []


def homes(name, n, mode, title, region="r", ahead=0, period=2000, downgrade=False, deadline=4):
    """Starts n library homes. `.rows(a, b)` gives the fetches that began between two times."""
    if not _cmd: _cmd.extend(x if "Xmx" not in str(x) else "-Xmx2g" for x in java(PROGRAM, "Homes"))
    app = application(name, _cmd, C / "join.json", W / "homes" / name, region, n, mode, title, ahead, period, str(downgrade).lower(), deadline).start()
    def rows(a=0, b=1e9):
        lines = (W / "logs" / f"{name}.log").read_text().splitlines()
        return [r | {"t": r["t"] - T0} for r in (json.loads(l) for l in lines if l[:1] == "{" and l[-1] == "}") if a <= r["t"] - T0 < b]
    app.rows = rows
    return app


def tally(rows):
    played = [r for r in rows if r["result"] == "played"]
    return dict(collections.Counter(r["result"] for r in rows)) | dict(slowest=round(max([r["took"] for r in rows] or [0]), 2), lowered=sum(r["got"] != r["track"] for r in played),
        central=f'{100 * sum(r["central"] for r in played) / max(1, sum(r["n"] for r in played)):.0f}%')
