package hearthcast.box;

import hearthcast.client.Fetched;
import hearthcast.client.HomeHost;
import hearthcast.client.RefusedException;
import hearthcast.client.admin.Metrics;
import hearthcast.core.Home;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.viewer.Refusal;
import hearthcast.daemon.LoopWatch;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.daemon.admin.RouterLabel;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.message.Router;
import hearthcast.transport.net.Loop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A box's health and numbers. It is told how each request ended, on any thread. */
final class BoxMetrics {
    /** Bounds the series that a catalogue of many ladders can make. */
    private static final int MAX_SERIES = 128;

    private static final long SILENCE_US = 3L * Tuning.DEFAULT.beatUs();

    private final Metrics metrics;
    private final HomeHost host;
    private final Map<String, LongAdder> series = new ConcurrentHashMap<>();
    private final LongAdder requests = new LongAdder();
    private final LongAdder open = new LongAdder();
    private final RecentDecisions decisions = new RecentDecisions();
    private volatile boolean lastRequestUnanswered;
    private volatile BooleanSupplier hasTwin = () -> false;

    BoxMetrics(@Nullable AdminServer admin, HomeHost host, @Nullable Lender lender, Loop loop) {
        this.metrics = admin == null ? new Metrics() : admin.metrics();
        this.host = host;
        for (Refusal reason : Refusal.values()) {
            refusals(reason);
        }
        metrics.counter("viewer_requests", "Requests that were played or refused.", requests::sum);
        metrics.gauge("viewer_requests_open", "Requests that are waiting.", open::sum);
        host.directory().played().reportTo(metrics, "viewer_bytes", "viewer_fallback_handovers");
        host.directory().reportTo(metrics);
        if (DiskWear.isKnown()) {
            metrics.counter(
                    "box_disk_written_bytes", "Bytes written to disk, by the kernel's count.", DiskWear::writtenBytes);
        }
        decisionGauge("p50", 0.5);
        decisionGauge("p99", 0.99);
        if (lender != null) {
            report(lender);
        }
        if (admin != null) {
            LoopWatch.report(loop, "box", admin);
            admin.health("disk", host.directory()::diskStall);
            admin.health("scheduler", () -> isCutOff(lender) ? "none is answering" : null);
            admin.health(
                    "identity",
                    () -> hasTwin.getAsBoolean()
                            ? "another box lends under the id " + host.id()
                                    + ", so this one does not; if it is a copy, delete identity.json and identity.spare, replace any --token with one of its own, and restart it"
                            : null);
            admin.health(
                    "usage", () -> lender == null ? null : lender.allowance().trouble());
            admin.health(
                    "receipts",
                    () -> lender != null && lender.cannotKeepReceipts()
                            ? "the disk would not take them, so nothing is lent"
                            : null);
            admin.health("cache", () -> lender == null ? null : lender.cache().trouble());
        }
    }

    void onStarted(Home home) {
        hasTwin = home::hasTwin;
        metrics.counters(home.counters(), BoxSeries::of);
        for (Router kind : RouterLabel.KINDS) {
            metrics.gauge(
                    "home_router",
                    "1 for the kind of router that this home is behind.",
                    () -> home.router() == kind ? 1 : 0,
                    RouterLabel.NAME,
                    RouterLabel.of(kind));
        }
        String region = host.directory()
                .topology()
                .regions()
                .get(HomeId.region(host.id()))
                .name();
        metrics.gauge("home_info", "Always 1; the label says where this home enrolled.", () -> 1, "region", region);
    }

    void onDecision(long tookUs) {
        decisions.add(Loop.nowUs(), tookUs);
    }

    /** A gateway's probe for the live edge always ends in NOT_PUBLISHED, and is no request unless it fails otherwise. */
    CompletableFuture<Fetched> observe(long segment, CompletableFuture<Fetched> fetch) {
        boolean isProbe = SegmentKey.sequence(segment) == Integer.MAX_VALUE;
        open.add(isProbe ? 0 : 1);
        return fetch.whenComplete((fetched, failure) -> {
            open.add(isProbe ? 0 : -1);
            Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
            if (fetched != null) {
                onPlayed(fetched);
            } else if (cause instanceof RefusedException refused) {
                lastRequestUnanswered = refused.reason() == Refusal.NO_SCHEDULER;
                if (!isProbe || refused.reason() != Refusal.NOT_PUBLISHED) {
                    requests.increment();
                    refusals(refused.reason()).increment();
                }
            } else if (!(cause instanceof CancellationException)) {
                lastRequestUnanswered = true;
            }
        });
    }

    private void onPlayed(Fetched fetched) {
        lastRequestUnanswered = false;
        requests.increment();
        Title title = host.catalog().title(SegmentKey.title(fetched.segment()));
        int track = SegmentKey.track(fetched.segment());
        if (title != null && track < title.tracks().size() && isRung(title.tracks(), track)) {
            String kbps = Integer.toString(title.tracks().get(track).kbps());
            boolean fits = series.size() < MAX_SERIES || series.containsKey("viewer_segments" + kbps);
            counter("viewer_segments", "Segments played, by rung.", "kbps", fits ? kbps : "other")
                    .increment();
        }
    }

    /** Beside a ladder, a title's playlists, sound and subtitles are no rungs. */
    private static boolean isRung(List<Track> tracks, int track) {
        return tracks.get(track).lower() != Track.NONE
                || tracks.stream().anyMatch(other -> other.lower() == track)
                || tracks.stream().allMatch(other -> other.lower() == Track.NONE);
    }

    /** A box that lends hears from its scheduler all the time; one that only plays finds out when it asks. */
    private boolean isCutOff(@Nullable Lender lender) {
        boolean lending = lender != null
                && lender.slots() > 0
                && host.directory().topology().peerUpload();
        return (lending || lastRequestUnanswered) && host.schedulerSilenceUs() > SILENCE_US;
    }

    private void report(Lender lender) {
        DiskCache cache = lender.cache();
        metrics.gauge("box_slots", "Upload slots that the household's limits allow now.", lender::slots);
        metrics.counter("box_uploaded_bytes", "Bytes sent, with headers and manifests.", lender::uploadedBytes);
        metrics.gauge("box_month_bytes", "Bytes sent this calendar month.", lender.allowance()::monthBytes);
        metrics.gauge("box_receipts_held", "Receipts that the ledger has not answered.", lender::heldReceipts);
        metrics.gauge("box_cache_bytes", "Bytes in the cache.", cache::usedBytes);
        metrics.gauge("box_cache_segments", "Segments in the cache.", cache::segments);
        metrics.gauge("box_relayed_bytes", "Bytes held in memory to pass on.", cache::relayedBytes);
        metrics.counter("box_cache_lost", "Segments found damaged, or that could not be stored.", cache::lostSegments);
    }

    private LongAdder refusals(Refusal reason) {
        return counter("viewer_refusals", "Requests refused.", "reason", BoxSeries.label(reason));
    }

    private LongAdder counter(String name, String help, String label, String value) {
        return series.computeIfAbsent(name + value, _ -> {
            LongAdder count = new LongAdder();
            metrics.counter(name, help, count::sum, label, value);
            return count;
        });
    }

    private void decisionGauge(String label, double share) {
        metrics.gauge(
                "viewer_decision_seconds",
                "From a request to a scheduler's first answer, over the last " + RecentDecisions.WINDOW_S
                        + " s; 0 if there was none.",
                () -> decisions.quantileS(Loop.nowUs(), share),
                "percentile",
                label);
    }
}
