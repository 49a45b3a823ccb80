package hearthcast.hls.gateway;

import hearthcast.client.Fetched;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import hearthcast.hls.Layout;
import hearthcast.hls.Piece;
import hearthcast.hls.TitleIndex;
import hearthcast.hls.TitleIndex.Rung;
import hearthcast.hls.gateway.Unavailable.Kind;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.ReentrantLock;
import org.jspecify.annotations.Nullable;

/**
 * A title that this home is playing: its index, and how to ask for its segments. Thread-safe; calls block.
 *
 * <p>A live title has a new index after every change. To find the newest, the gateway asks for one that cannot exist
 * yet. The refusal moves no bytes and tells the home where the live edge is, so a late joiner needs one question and one
 * fetch, and a reload that finds nothing new needs only the question.
 */
final class OpenTitle {

    private static final int LEAST_DEADLINE_MS = 4000;
    private static final Duration INDEX_DEADLINE = Duration.ofSeconds(2);
    private static final Duration PROBE_DEADLINE = Duration.ofSeconds(1);
    private static final Duration PROBE_PAUSE = Duration.ofMillis(200);

    /** A player's audio, video and subtitle playlists reload together and share one probe. */
    private static final long FRESH_NS = Duration.ofMillis(200).toNanos();

    /** After this long without news, an old live playlist would only hide the outage from the player. */
    private static final long STALE_NS = Duration.ofSeconds(15).toNanos();

    private final Title title;
    private final SegmentFetcher fetcher;
    private final Segments segments;

    private final ReentrantLock refreshing = new ReentrantLock();
    private final Ceiling ceiling = new Ceiling();
    private final AtomicInteger lastSequence = new AtomicInteger(Integer.MIN_VALUE);

    private volatile @Nullable TitleIndex index;
    private int indexSequence = -1;
    private volatile long confirmedNs;
    private @Nullable Unavailable failure;
    private long failedNs;

    OpenTitle(Title title, SegmentFetcher fetcher, Segments segments) {
        this.title = title;
        this.fetcher = fetcher;
        this.segments = segments;
    }

    int id() {
        return title.id();
    }

    /** The index that is at hand, unless it may be badly out of date. */
    @Nullable
    TitleIndex knownIndex() {
        return title.live() && isStale() ? null : index;
    }

    /** The newest index that can be had. Requests that queued behind a failure share it. */
    TitleIndex currentIndex(Patience patience) throws Unavailable, InterruptedException {
        if (!refreshing.tryLock(patience.left().toNanos(), TimeUnit.NANOSECONDS)) {
            throw Patience.exhausted();
        }
        try {
            return refreshUnlessJustFailed(patience);
        } finally {
            refreshing.unlock();
        }
    }

    private TitleIndex refreshUnlessJustFailed(Patience patience) throws Unavailable, InterruptedException {
        if (failure != null && System.nanoTime() - failedNs < FRESH_NS) {
            throw failure;
        }
        try {
            return refresh(patience);
        } catch (Unavailable e) {
            failure = e;
            failedNs = System.nanoTime();
            throw e;
        }
    }

    private boolean isStale() {
        return System.nanoTime() - confirmedNs > STALE_NS;
    }

    private TitleIndex refresh(Patience patience) throws Unavailable, InterruptedException {
        TitleIndex known = index;
        if (known == null) {
            return load(title.live() ? awaitLiveEdge(patience) : 0, patience.left());
        }
        if (!title.live() || System.nanoTime() - confirmedNs < FRESH_NS) {
            return known;
        }
        try {
            int edge = probe(patience);
            if (edge > indexSequence) {
                return load(edge, patience.atMost(INDEX_DEADLINE));
            }
            confirmedNs = System.nanoTime();
        } catch (Unavailable e) {
            if (isStale()) {
                throw e;
            }
        }
        return known;
    }

    /**
     * The piece's bytes, verified.
     *
     * @param rungs those that the player can be steered among, lowest first
     */
    Fetched fetch(Piece piece, List<Rung> rungs, Patience patience) throws Unavailable, InterruptedException {
        long segment = SegmentKey.of(title.id(), piece.track(), piece.sequence());
        byte[] inline = piece.inline();
        if (inline != null) {
            return new Fetched(segment, inline, Fetched.From.CACHE);
        }
        if (piece.track() < Layout.FIRST_MEDIA_TRACK || piece.track() == Layout.KEY_TRACK) {
            return segments.fetch(segment, Duration.ofMillis(LEAST_DEADLINE_MS), patience.left(), true);
        }
        long step = (long) piece.sequence() - lastSequence.getAndSet(piece.sequence());
        boolean startup = Math.abs(step) > 2;
        int segmentMs = title.tracks().get(piece.track()).segmentMs();
        Duration deadline = Duration.ofMillis(Math.max(LEAST_DEADLINE_MS, segmentMs));
        Rung rung = rungs.stream()
                .filter(one -> one.track() == piece.track())
                .findFirst()
                .orElse(null);
        if (rung == null) {
            return segments.fetch(segment, deadline, patience.left(), startup);
        }
        long startNs = System.nanoTime();
        Fetched fetched = rung.hasLower() ? fetchOrSteer(segment, rung.kbps(), segmentMs, startup, patience) : null;
        if (fetched == null) {
            fetched = segments.fetch(segment, deadline, patience.left(), startup);
        }
        if (fetched.from() != Fetched.From.CACHE) {
            ceiling.onDelivered(rung.kbps(), segmentMs, System.nanoTime() - startNs, System.nanoTime());
        }
        return fetched;
    }

    /**
     * Gives an upper rung about its own playing time, and half of that if the player is already on its way down. Null
     * means a failure that stepping down would not cure.
     */
    private @Nullable Fetched fetchOrSteer(long segment, int kbps, int segmentMs, boolean startup, Patience patience)
            throws Unavailable, InterruptedException {
        int closedMs = ceiling.closedForMs(kbps, System.nanoTime());
        if (closedMs == 0) {
            Duration time = Duration.ofMillis(Math.clamp(segmentMs, LEAST_DEADLINE_MS / 2, LEAST_DEADLINE_MS))
                    .dividedBy(ceiling.isDescending(System.nanoTime()) ? 2 : 1);
            try {
                return segments.fetch(segment, time, patience.atMost(time), startup);
            } catch (Unavailable e) {
                if (e.kind() == Kind.OUTAGE) {
                    return null;
                }
                closedMs = ceiling.onShortage(kbps, System.nanoTime());
            }
        }
        throw new Unavailable(Kind.STEP_DOWN, "too little capacity for this rung; take a lower one", closedMs);
    }

    private TitleIndex load(int sequence, Duration patience) throws Unavailable, InterruptedException {
        long segment = SegmentKey.of(title.id(), Layout.INDEX_TRACK, sequence);
        Fetched fetched = segments.fetch(segment, INDEX_DEADLINE, patience, index == null);
        try {
            TitleIndex loaded = TitleIndex.fromBytes(fetched.content());
            index = loaded;
            indexSequence = sequence;
            confirmedNs = System.nanoTime();
            return loaded;
        } catch (IOException e) {
            throw new Unavailable(Kind.OUTAGE, "the title's index is unreadable: " + e.getMessage(), 0);
        }
    }

    private int awaitLiveEdge(Patience patience) throws Unavailable, InterruptedException {
        while (true) {
            try {
                return probe(patience);
            } catch (Unavailable e) {
                if (patience.left().compareTo(Patience.TOTAL.dividedBy(2)) < 0) {
                    throw e;
                }
                Thread.sleep(PROBE_PAUSE);
            }
        }
    }

    private int probe(Patience patience) throws Unavailable, InterruptedException {
        long beyond = SegmentKey.of(title.id(), Layout.INDEX_TRACK, Integer.MAX_VALUE);
        try {
            Segments.await(fetcher.fetch(beyond, patience.atMost(PROBE_DEADLINE), false, false));
            throw new IllegalStateException("a probe has to end in a refusal");
        } catch (RefusedException refused) {
            int edge = Segments.await(fetcher.liveEdge(SegmentKey.rendition(beyond)));
            if (edge < 0 || refused.reason() != Refusal.NOT_PUBLISHED) {
                throw Unavailable.of(refused);
            }
            return edge;
        }
    }
}
