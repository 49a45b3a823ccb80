import hearthcast.client.*;
import hearthcast.core.catalog.*;
import java.io.*;
import java.nio.file.*;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.*;

/** Homes that play a film or a live channel, or ask for anything. They stop at a file `stop` beside the record.
 * Arguments: JOIN DATA REGION SEED RECORD T0 HOME... */
public class Driver {
    static PrintStream out; static double t0; static String me; static Path stop;
    static final AtomicLong ids = new AtomicLong(System.nanoTime() / 1000);
    static final ExecutorService writer = Executors.newSingleThreadExecutor();
    static double now() { return System.nanoTime() / 1e9 - t0; }
    static void rec(String kind, double at, String home, String rest) {
        out.println("{\"kind\":\"" + kind + "\",\"at\":" + at + ",\"node\":\"" + me + "\",\"home\":\"" + me + "/" + home + "\"," + rest + "}");
    }
    static CompletableFuture<Fetched> fetch(ViewerClient v, String home, Title t, int track, int seq, long ms, boolean startup, boolean down, boolean newest) {
        return fetch(v, home, t, SegmentKey.of(t.id(), track, seq), ms, startup, down, newest);
    }
    static CompletableFuture<Fetched> fetch(ViewerClient v, String home, Title t, long key, long ms, boolean startup, boolean down, boolean newest) {
        long id = ids.incrementAndGet(); int track = SegmentKey.track(key), seq = SegmentKey.sequence(key);
        rec("ask", now(), home, "\"id\":" + id + ",\"name\":\"" + t.name() + "\",\"title\":" + SegmentKey.title(key) + ",\"track\":" + track + ",\"seq\":" + seq + ",\"ms\":" + ms
            + ",\"down\":" + down + ",\"newest\":" + newest + ",\"below\":" + t.rungsBelow(track));
        double began = now();
        var f = newest ? v.fetchNewest(key, Duration.ofMillis(ms)) : v.fetch(key, Duration.ofMillis(ms), startup, down);
        f.whenComplete((got, e) -> { double at = now(); writer.execute(() -> {
            String rest = "\"id\":" + id + ",\"took\":" + (at - began) + ",";
            try {
                rec("answer", at, home, rest + (got != null
                    ? "\"sha\":\"" + HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(got.content())) + "\",\"n\":" + got.content().length + ",\"central\":" + got.centralBytes()
                        + ",\"title\":" + SegmentKey.title(got.segment()) + ",\"seq\":" + SegmentKey.sequence(got.segment()) + ",\"track\":" + SegmentKey.track(got.segment())
                        + ",\"below\":" + t.rungsBelow(SegmentKey.track(got.segment()))
                    : e instanceof RefusedException r ? "\"refused\":\"" + r.reason() + "\",\"retry\":" + r.retryAfterMs() : "\"error\":\"" + String.valueOf(e).replace('"', '\'') + "\""));
            } catch (Exception x) { x.printStackTrace(); }
            if (got == null && !(e instanceof RefusedException)) e.printStackTrace();
        }); });
        return f;
    }
    static Title find(ViewerClient v, String home, String name) {
        double a = now(); Title t = null; boolean refused = false;
        try { t = v.lookUpTitle(name); } catch (RefusedException e) { refused = true; }
        rec("find", a, home, "\"name\":\"" + name + "\",\"took\":" + (now() - a) + ",\"refused\":" + refused + ",\"title\":" + (t == null ? null : t.id()));
        return t;
    }
    static boolean playing() { return !Files.exists(stop); }
    static int top(Title t) { return t.top(t.tracks().size() - 1); }
    static int edge(ViewerClient v, Title t, int track) throws Exception { return v.liveEdge(SegmentKey.rendition(SegmentKey.of(t.id(), track, 0))).get(); }
    static Fetched got(CompletableFuture<Fetched> f) { try { return f.get(70, TimeUnit.SECONDS); } catch (Exception e) { return null; } }

    static void film(ViewerClient v, String home, Random r) throws Exception {
        v.readAhead(Duration.ofSeconds(20));
        Title t = find(v, home, r.nextInt(5) > 0 ? "film" : "tail" + r.nextInt(4)); if (t == null) return;
        int n = t.tracks().get(top(t)).segments();
        for (int first = r.nextInt(n / 3), i = first; i < n && playing(); i++) {
            double a = now(); got(fetch(v, home, t, top(t), i, 4000, i == first, true, false));
            Thread.sleep((long) Math.max(0, 1000 * (a + 2 - now())));
        }
    }
    /** Follows the edge, by relays' news or by asking a shard, or plays down the track's order. */
    static void live(ViewerClient v, String home, Random r) throws Exception {
        v.readAhead(Duration.ofSeconds(r.nextBoolean() ? 6 : 0));
        Title t = find(v, home, "tv"); if (t == null || t.tracks().size() < 5) { Thread.sleep(1000); return; }
        int track = top(t), next = -1, way = r.nextInt(6); boolean down = r.nextBoolean();
        if (way == 0 || way == 2) { inOrder(v, home, t, way == 0 ? 20 + r.nextInt(20) : 1, down); return; }
        for (int i = 0; i < 60 && playing() && v.findTitle("tv") instanceof Title now && now.id() == t.id(); i++) {
            if (way == 1) {
                Fetched f = got(fetch(v, home, t, track, next + 1, 4000, false, false, true));
                if (f != null) next = SegmentKey.sequence(f.segment());
                Thread.sleep(900); continue;
            }
            got(fetch(v, home, t, track, Integer.MAX_VALUE, 2000, false, false, false));
            int edge = edge(v, t, track);
            rec("edge", now(), home, "\"title\":" + t.id() + ",\"edge\":" + edge);
            if (edge >= 0 && next < Math.max(0, edge - 3)) next = Math.max(0, edge - 1);
            if (edge >= 0 && next <= edge) got(fetch(v, home, t, track, next++, 4000, i == 0, down, false)); else Thread.sleep(700);
        }
    }
    /** As docs/library.md says, from so many segments behind the edge. It skips nothing: what is refused, it asks for again. */
    static void inOrder(ViewerClient v, String home, Title t, int behind, boolean down) throws Exception {
        rec("order", now(), home, "\"began\":true");
        Deque<Long> left = new ArrayDeque<>(); long last = -1;
        for (double until = now() + 90; now() < until && playing(); ) {
            double a = now();
            try {
                if (left.isEmpty()) {
                    if (!(v.findTitle("tv") instanceof Title newest) || newest.programme() != t.programme()) break;
                    List<Long> order = v.liveOrder(t, top(t), Duration.ofSeconds(4));
                    if (last >= 0 && !order.contains(last)) { rec("order", a, home, "\"lost\":" + last); break; }
                    left.addAll(order.subList(last < 0 ? Math.max(0, order.size() - behind) : order.indexOf(last) + 1, order.size()));
                }
                if (left.isEmpty()) { v.refreshCatalog(); Thread.sleep(700); continue; }
                long key = left.peek();
                if (got(fetch(v, home, t, key, 4000, last < 0, down, false)) != null) last = left.pop();
            } catch (RefusedException no) { rec("order", a, home, "\"refused\":\"" + no.reason() + "\""); }
            Thread.sleep((long) Math.max(0, 1000 * (a + (left.size() > 1 && behind > 1 ? 1.9 : .5) - now())));
        }
        rec("order", now(), home, "\"began\":false");
    }
    static final List<Title> seen = new CopyOnWriteArrayList<>();
    static void wild(ViewerClient v, String home, Random r) throws Exception {
        Title t = find(v, home, List.of("film", "film", "show", "show", "clip", "tv", "news", "tail" + r.nextInt(4)).get(r.nextInt(8)));
        if (t != null && !seen.contains(t)) seen.add(t);
        if (t == null || r.nextInt(8) == 0) t = seen.isEmpty() ? null : seen.get(r.nextInt(seen.size()));
        if (t == null || t.tracks().size() < 5) return;
        if (r.nextInt(10) == 0) v.readAhead(Duration.ofSeconds(r.nextInt(3) * 10));
        int track = t.descend(top(t), r.nextInt(3));
        int seq = t.live() ? Math.max(0, edge(v, t, track) - 3 + r.nextInt(5)) : r.nextInt(t.tracks().get(track).segments());
        if (t.live()) fetch(v, home, t, track, r.nextBoolean() ? Integer.MAX_VALUE : seq, 50 + r.nextInt(2000), false, false, r.nextBoolean());
        for (int left = r.nextInt(6) == 0 ? 6 : 1; left > 0 && (t.live() || seq < t.tracks().get(track).segments()); left--, seq += r.nextInt(2)) {
            if (r.nextInt(3) == 0) v.outlook(SegmentKey.of(t.id(), top(t), seq));
            if (r.nextInt(9) == 0) v.prepare(SegmentKey.of(t.id(), track, seq));
            fetch(v, home, t, r.nextInt(4) == 0 ? t.lowest(track) : track, seq, (long) (50 * Math.pow(1200, r.nextDouble())), r.nextInt(4) == 0, r.nextBoolean(), false);
        }
    }
    public static void main(String[] a) throws Exception {
        me = Path.of(a[1]).getFileName().toString(); stop = Path.of(a[4]).resolveSibling("stop"); t0 = Double.parseDouble(a[5]); out = new PrintStream(new FileOutputStream(a[4], true), true); out.println();
        for (String home : Arrays.copyOfRange(a, 6, a.length)) new Thread(() -> {
            Random r = new Random((a[3] + me + home).hashCode() + (long) now());
            try {
                ViewerClient v = ViewerClient.connect(Path.of(a[0]), Path.of(a[1], home), a[2]);
                rec("connected", now(), home, "\"ok\":true");
                while (playing()) {
                    if (home.startsWith("film")) film(v, home, r); else if (home.startsWith("live")) live(v, home, r); else wild(v, home, r);
                    Thread.sleep(100 + r.nextInt(900));
                }
            } catch (Throwable e) { e.printStackTrace(); rec("thrown", now(), home, "\"error\":\"" + String.valueOf(e).replace('"', '\'') + "\""); }
        }).start();
        for (double last = now(); ; last = now()) {  // notes every time that this process stood still
            Thread.sleep(2);
            if (now() - last > .005) rec("stood", last, "", "\"for\":" + (now() - last - .002));
        }
    }
}
