"""Library homes that play at the speed of play, for the cases beside this file."""
import importlib.util, sys
from pathlib import Path
from record_lib import *
SOURCE = r"""
import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.nio.file.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
/** JOIN DATA REGION TITLE HOMES T0 */
public class Crowd {
    static double t0; static double now() { return System.nanoTime() / 1e9 - t0; }
    static void fetch(ViewerClient v, int home, Title t, int track, int seq, boolean first) throws Exception {
        double a = now(); String how;
        try {
            Fetched f = v.fetch(SegmentKey.of(t.id(), track, seq), Duration.ofSeconds(4), first, false).get();
            how = "ok " + f.content().length + " " + f.centralBytes() + " " + HexFormat.of().formatHex(java.security.MessageDigest.getInstance("SHA-256").digest(f.content()));
        } catch (ExecutionException e) { how = (e.getCause() instanceof RefusedException r ? r.reason() : "ERROR") + " 0 0 -"; }
        System.out.println("ROW " + a + " " + (now() - a) + " " + home + " " + seq + " " + how);
    }
    public static void main(String[] a) throws Exception {
        t0 = Double.parseDouble(a[5]);
        for (int i = 0; i < Integer.parseInt(a[4]); i++, Thread.sleep(170)) { int home = i; new Thread(() -> { try {
            ViewerClient v = ViewerClient.connect(Path.of(a[0]), Path.of(a[1], "h" + home), a[2]);
            Title t; while ((t = v.findTitle(a[3])) == null) Thread.sleep(500);
            int track = t.top(t.tracks().size() - 1); double period = t.tracks().get(track).segmentMs() / 1e3;
            v.readAhead(Duration.ofSeconds(t.live() ? 6 : 8));
            int seq = t.live() ? -1 : home % 16;
            while (seq < 0) {
                try { v.fetch(SegmentKey.of(t.id(), track, Integer.MAX_VALUE), Duration.ofSeconds(2), false, false).get(); } catch (ExecutionException e) {}
                seq = v.liveEdge(SegmentKey.rendition(SegmentKey.of(t.id(), track, 0))).get() - 2;
                if (seq < 0) Thread.sleep(500);
            }
            double began = now();
            for (int n = 0; ; n = Math.max(n + 1, (int) ((now() - began) / period) - 1)) {
                Thread.sleep((long) Math.max(0, 1000 * (began + n * period - now())));
                fetch(v, home, t, track, t.live() ? seq + n : (seq + n) % t.tracks().get(track).segments(), n == 0);
            }
        } catch (Exception e) { e.printStackTrace(); } }).start(); }
    }
}
"""
def crowd(command, name, region, title, homes): return application(name, command, C / "join.json", W / "homes" / name, region, title, homes, T0).start()
def rows(app, a=0, b=1e9):
    found = [l.split()[1:] for l in (W / "logs" / f"{app.name}.log").read_text().splitlines() if l.startswith("ROW ") and len(l.split()) == 9]
    return [dict(t=float(t), took=float(k), home=int(h), seq=int(s), how=how, n=int(n), central=int(c), sha=x) for t, k, h, s, how, n, c, x in found if a <= float(t) < b]
def tally(found): return dict(collections.Counter(r["how"] for r in found), central_percent=round(100 * sum(r["central"] for r in found) / max(1, sum(r["n"] for r in found))), slowest=round(max([0] + [r["took"] for r in found]), 2), load=round(os.getloadavg()[0]))
