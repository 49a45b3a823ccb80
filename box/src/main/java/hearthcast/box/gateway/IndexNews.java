package hearthcast.box.gateway;

import hearthcast.client.Fetched;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.viewer.Refusal;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one live edition as they come, whole or as deltas. Relays bring the news, and a shard is asked only when
 * that is not good enough. For one thread at a time; calls block.
 */
final class IndexNews {
    private static final Duration PROBE_DEADLINE = Duration.ofSeconds(1);

    /** An index may be a segment old when a reload fetches it. Relays that bring it this many late are not believed. */
    private static final int LATE_SEGMENTS = 2;

    /**
     * For so long a hidden channel passes for one that waits out an outage, in which players give up on errors but not on an old
     * playlist. It is several times what a restart of every origin takes. See journal/cut-off-homes.md.
     */
    private static final long LONGEST_HIDDEN_NS = Duration.ofMinutes(10).toNanos();

    /** With every origin gone, most reloads then get their old playlist without waiting for a fetch to fail. */
    private static final Duration UNVOUCHED_REST = Duration.ofSeconds(5);

    private record Arrival(Fetched fetched, long atNs, boolean isCertain) {}

    private final int id;
    private final long segmentNs;
    private final SegmentFetcher fetcher;
    private final Indexes indexes;
    private final LongSupplier clockNs;

    /** Those that have yet to be read, by sequence number. */
    private final NavigableMap<Integer, Arrival> unread = new TreeMap<>();

    private @Nullable Contents contents;
    private int sequence = -1;
    private long arrivedNs;
    private volatile long publishedNs;
    private int dated = -1;

    /** From the publisher's calendar to this clock, for the promptest index since a shard last vouched for one. */
    private long leastAgeNs = Long.MAX_VALUE;

    private boolean areRelaysBehind;
    private volatile boolean isHidden;
    private volatile long edgeNs;

    /** When an index that nobody vouches for may next be tried. */
    private long unvouchedNs;

    /** When the home was last told that there is nothing newer, or else the latest time at which the last one was published. */
    private volatile long vouchedNs;

    /** Why the latest look could not tell whether there is a newer one, and why the latest probe could not. */
    private volatile @Nullable Unavailable lookInVain;

    private volatile @Nullable Unavailable probeInVain;

    IndexNews(int id, long segmentNs, SegmentFetcher fetcher, Indexes indexes, LongSupplier clockNs) {
        this.id = id;
        this.segmentNs = segmentNs;
        this.fetcher = fetcher;
        this.indexes = indexes;
        this.clockNs = clockNs;
        edgeNs = clockNs.getAsLong();
        unvouchedNs = edgeNs;
    }

    /** That of the last one read, or -1. */
    int sequence() {
        return sequence;
    }

    /** That of the last one fetched, or -1. */
    int newest() {
        return unread.isEmpty() ? sequence : unread.lastKey();
    }

    /**
     * Fetches what is new. Returns null if that is done, or why not if a newer index cannot be had. Fails if there is no telling.
     *
     * @param certain whether only a shard's word will do
     */
    @Nullable
    Unavailable look(Patience patience, boolean certain) throws Unavailable, InterruptedException {
        boolean asksShard = certain || areRelaysBehind;
        areRelaysBehind = false;
        if (contents == null || !contents.index().hasDeltas()) {
            return look(TrackLayout.INDEX_TRACK, patience, asksShard);
        }
        Unavailable failure = look(TrackLayout.DELTA_TRACK, patience, asksShard);
        // A successor writes no deltas if it found none stored, as when the first was lost with its publisher.
        boolean haveStopped = clockNs.getAsLong() - arrivedNs > LATE_SEGMENTS * segmentNs
                && !contents.index().hasEnded();
        if (!haveStopped) {
            return failure;
        }
        int before = newest();
        Unavailable wholeFailure = look(TrackLayout.INDEX_TRACK, patience, asksShard);
        return wholeFailure != null || newest() > before ? wholeFailure : failure;
    }

    /** Whether the latest look could not reach the origins that have the newest. For any thread. */
    boolean isHidden() {
        return isHidden;
    }

    /** Whether it is hidden, and is not known to have gone on since that time. For any thread. */
    boolean hasStoppedBy(long timeNs) {
        return isHidden && edgeNs - timeNs <= 0;
    }

    /** Fails if there is no telling whether the channel has gone on. For any thread. */
    void requireCertainty() throws Unavailable {
        Unavailable byLook = lookInVain;
        Unavailable why = byLook != null ? byLook : probeInVain;
        if (why != null) {
            throw why;
        }
    }

    /** Fails if nobody has long known the last one to be the newest. For any thread. */
    void requireRecentWord() throws Unavailable {
        if (clockNs.getAsLong() - vouchedNs > LONGEST_HIDDEN_NS) {
            throw new Unavailable("this home has long been cut off from the channel's origins", 0);
        }
    }

    boolean hasUnread(int upTo) {
        return unread.floorKey(upTo) != null;
    }

    /** Reads the last that is {@linkplain #hasUnread unread} up to this number, or a newer one. */
    Contents read(int upTo, Patience patience) throws Unavailable, InterruptedException {
        Arrival arrival = Objects.requireNonNull(unread.floorEntry(upTo)).getValue();
        int number = SegmentKey.sequence(arrival.fetched.segment());
        unread.headMap(number, true).clear();
        Contents read = contents != null && SegmentKey.track(arrival.fetched.segment()) == TrackLayout.DELTA_TRACK
                ? indexes.apply(arrival.fetched, contents, number - sequence)
                : indexes.read(arrival.fetched);
        if (read == null) {
            date(arrival.fetched.segment());
            return readWhole(number, patience);
        }
        long ageNs = arrival.atNs - TimeUnit.MILLISECONDS.toNanos(read.index().writtenMs());
        leastAgeNs = arrival.isCertain ? ageNs : Math.min(leastAgeNs, ageNs);
        areRelaysBehind = read.index().writtenMs() != 0 && ageNs - leastAgeNs > LATE_SEGMENTS * segmentNs;
        return keep(arrival.fetched.segment(), read);
    }

    /** Fetches the newest that is known to exist, trying for as long as the player can wait. */
    Contents insist(Patience patience) throws Unavailable, InterruptedException {
        long newest = SegmentKey.of(id, TrackLayout.INDEX_TRACK, edge(TrackLayout.INDEX_TRACK));
        return keep(newest, indexes.load(newest, patience));
    }

    /** The latest time at which the last one read can have been published. From any thread. */
    long publishedNs() {
        return publishedNs;
    }

    private Contents keep(long segment, Contents read) throws InterruptedException {
        date(segment);
        vouchedNs = publishedNs;
        sequence = SegmentKey.sequence(segment);
        contents = read;
        return read;
    }

    /** A delta and its whole index are published together, and the home may know the age of only one. */
    private void date(long segment) throws InterruptedException {
        long atNs = newestSinceNs(segment);
        if (SegmentKey.sequence(segment) != dated || atNs - publishedNs < 0) {
            dated = SegmentKey.sequence(segment);
            publishedNs = atNs;
        }
    }

    private long newestSinceNs(long segment) throws InterruptedException {
        Duration age = Segments.await(fetcher.newestFor(segment));
        return clockNs.getAsLong() - age.toNanos();
    }

    private Contents readWhole(int least, Patience patience) throws Unavailable, InterruptedException {
        unread.clear();
        fetcher.onPublished(SegmentKey.of(id, TrackLayout.INDEX_TRACK, least));
        Unavailable failure = look(TrackLayout.INDEX_TRACK, patience, false);
        if (unread.isEmpty()) {
            throw failure != null ? failure : Patience.exhausted();
        }
        return read(newest(), patience);
    }

    private @Nullable Unavailable look(int track, Patience patience, boolean asksShard)
            throws Unavailable, InterruptedException {
        long from = SegmentKey.of(id, track, newest() + 1);
        boolean isCertain = asksShard && probe(from, patience);
        try {
            Fetched fetched = Segments.await(fetcher.fetchNewest(from, patience.atMost(Indexes.DEADLINE)));
            arrivedNs = clockNs.getAsLong();
            isHidden = false;
            lookInVain = null;
            unread.put(SegmentKey.sequence(fetched.segment()), new Arrival(fetched, arrivedNs, isCertain));
            return null;
        } catch (RefusedException refused) {
            lookInVain = doubtIn(refused);
            vouchedNs = lookInVain == null ? clockNs.getAsLong() : vouchedNs;
            if (refused.reason() == Refusal.NO_SCHEDULER || (edge(track) < 0 && track == TrackLayout.INDEX_TRACK)) {
                throw Unavailable.of(refused);
            }
            int edge = edge(track);
            isHidden = refused.reason() == Refusal.UNAVAILABLE;
            if (edge > newest()) {
                edgeNs = newestSinceNs(SegmentKey.of(id, track, edge));
            }
            if (isHidden && edge > newest()) {
                fetchUnvouched(SegmentKey.of(id, track, edge), patience);
            }
            return (isHidden && edge <= newest()) || refused.reason() == Refusal.NOT_PUBLISHED
                    ? null
                    : Unavailable.of(refused);
        }
    }

    /** The newest that shards name is better than an older one, though with so few origins in reach none can call it the last. */
    private void fetchUnvouched(long segment, Patience patience) throws Unavailable, InterruptedException {
        if (clockNs.getAsLong() - unvouchedNs < 0) {
            return;
        }
        try {
            Fetched fetched = Segments.await(fetcher.fetch(segment, patience.atMost(Indexes.DEADLINE), true, false));
            arrivedNs = clockNs.getAsLong();
            unread.put(SegmentKey.sequence(segment), new Arrival(fetched, arrivedNs, false));
        } catch (RefusedException _) {
            unvouchedNs = clockNs.getAsLong() + UNVOUCHED_REST.toNanos();
        }
    }

    /** Asks for a segment that cannot exist. Returns whether a shard has refused it, which tells the home where the edge is. */
    private boolean probe(long segment, Patience patience) throws Unavailable, InterruptedException {
        try {
            Segments.await(fetcher.fetch(SegmentKey.whole(segment), patience.atMost(PROBE_DEADLINE), false, false));
            throw new IllegalStateException("a probe has to end in a refusal");
        } catch (RefusedException refused) {
            probeInVain = doubtIn(refused);
            return probeInVain == null;
        }
    }

    private static @Nullable Unavailable doubtIn(RefusedException refused) {
        return refused.reason() == Refusal.NOT_PUBLISHED ? null : Unavailable.of(refused);
    }

    private int edge(int track) throws InterruptedException {
        return Segments.await(fetcher.liveEdge(SegmentKey.rendition(SegmentKey.of(id, track, 0))));
    }
}
