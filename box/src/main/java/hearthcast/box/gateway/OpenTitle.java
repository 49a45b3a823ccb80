package hearthcast.box.gateway;

import hearthcast.client.SegmentFetcher;
import hearthcast.client.index.Piece;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.process.Ambient;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** An edition that this home is playing, and its index, which is new after every change while live. Thread-safe; calls block. */
final class OpenTitle {
    private static final Duration PAUSE = Duration.ofMillis(200);

    /** A player asks for its audio, video and subtitles together. They share a failure, or a shard's word. */
    private static final long FRESH_NS = Duration.ofMillis(200).toNanos();

    /** After this long without a new index, or word that there is none, an old live playlist would only hide the outage from the player. */
    private static final long STALE_NS = Duration.ofSeconds(15).toNanos();

    private static final long MOST_BETWEEN_DOUBTS_NS = Duration.ofMinutes(1).toNanos();

    private enum Need {
        LAGGING,
        CURRENT,
        CERTAIN
    }

    private final Title title;
    private final long segmentNs;
    private final SegmentFetcher fetcher;
    private final Indexes indexes;
    private final Segments segments;
    private final IndexNews news;
    private final Playback playback;
    private final Map<String, ShownMpd> mpds;
    private final EdgeLag lag;
    private final IndexVigil vigil;
    private final Mixture mixture = new Mixture();
    private final Rewinders rewinders = new Rewinders();
    private final LongSupplier clockNs;

    private final ReentrantLock refreshing = new ReentrantLock();

    private volatile @Nullable Contents index;
    private volatile @Nullable Unavailable newerIsMissing;
    private long certainNs;

    /** When the home last learnt whether there is a newer index, even one that cannot be had. */
    private volatile long lookedNs;

    /** When the index was last known to be the newest. */
    private volatile long confirmedNs;

    /** When a player last got a segment after which the index lists more than {@link #STALE_NS} to play. */
    private volatile long rewoundNs;

    private volatile @Nullable Unavailable failure;
    private volatile long failedNs;
    private long movedNs;
    private long doubtAfterNs;

    OpenTitle(
            Title title,
            SegmentFetcher fetcher,
            Indexes indexes,
            Segments segments,
            Map<String, ShownMpd> mpds,
            LongSupplier clockNs) {
        this.clockNs = clockNs;
        movedNs = clockNs.getAsLong();
        certainNs = movedNs - FRESH_NS;
        lookedNs = movedNs;
        rewoundNs = movedNs;
        this.title = title;
        this.mpds = mpds;
        this.segmentNs = TimeUnit.MILLISECONDS.toNanos(title.tracks().getFirst().segmentMs());
        this.fetcher = fetcher;
        this.indexes = indexes;
        this.segments = segments;
        news = new IndexNews(title.id(), segmentNs, fetcher, indexes, clockNs);
        playback = new Playback(title.id(), title.nonce(), fetcher, segments, this::onFetched);
        lag = new EdgeLag(segmentNs / 1_000);
        vigil = new IndexVigil(this, fetcher, segmentNs);
    }

    /** As it was listed when it was opened. */
    Title title() {
        return title;
    }

    /** By path. The open editions of one programme share them. */
    Map<String, ShownMpd> mpds() {
        return mpds;
    }

    /** How old its index is at least. */
    Duration indexAge() {
        return Duration.ofNanos(clockNs.getAsLong() - news.publishedNs());
    }

    Playback playback() {
        return playback;
    }

    IndexVigil vigil() {
        return vigil;
    }

    Mixture mixture() {
        return mixture;
    }

    long heapBytes() {
        Contents known = index;
        return known == null ? 0 : known.heapBytes();
    }

    /** However old it is. */
    @Nullable
    Contents lastIndex() {
        return index;
    }

    /** The index that is at hand, unless it may be badly out of date and a look for a newer one has not lately failed. */
    @Nullable
    Contents knownIndex() {
        boolean hasFailed = failure != null && clockNs.getAsLong() - failedNs < STALE_NS;
        return title.live() && isStale() && !hasFailed ? null : index;
    }

    /**
     * The newest index that can be had. Requests that queued behind a failure share it.
     *
     * @param mayLag whether it is for an HLS media playlist. Whatever else a player names has to be found at once.
     */
    Contents currentIndex(Patience patience, boolean mayLag) throws Unavailable, InterruptedException {
        return index(patience, mayLag ? Need.LAGGING : Need.CURRENT);
    }

    /** The same by a shard's word, before a player is told that something does not exist. Relays may be a moment behind. */
    Contents certainIndex(Patience patience) throws Unavailable, InterruptedException {
        return index(patience, Need.CERTAIN);
    }

    private Contents index(Patience patience, Need need) throws Unavailable, InterruptedException {
        long askedNs = clockNs.getAsLong();
        if (!Ambient.here().tryLock(refreshing, patience.left().toNanos())) {
            throw Patience.exhausted();
        }
        try {
            return refreshUnlessJustFailed(patience, need, askedNs);
        } finally {
            refreshing.unlock();
        }
    }

    /** Fails while a newer index cannot be had, since that may list a file which this one does not. */
    void requireNewest() throws Unavailable {
        Unavailable why = newerIsMissing;
        if (why != null) {
            throw why;
        }
    }

    /** Fails unless a name that the index lacks is known not to exist. */
    void requireAllNames() throws Unavailable {
        requireNewest();
        if (title.live() && !hasEnded()) {
            news.requireCertainty();
        }
    }

    /** Fails once the channel has been {@linkplain #isHiddenFrom hidden} for longer than anybody waits. */
    void requireRecentWord(Caller caller) throws Unavailable {
        if (isHiddenFrom(caller)) {
            news.requireRecentWord();
        }
    }

    /**
     * Fails once a newer index has long been missing, unless this player is rewound, or one in its home is playing so. Nor
     * does it if the origins went soon after this one, since players wait out an outage on it.
     */
    void requireUsefulPlaylists(Caller caller) throws Unavailable {
        if (hasLongAwaitedNews(caller, confirmedNs) && !news.hasStoppedBy(confirmedNs + STALE_NS)) {
            throw Objects.requireNonNullElseGet(isStale() ? failure : newerIsMissing, Patience::exhausted);
        }
    }

    /**
     * Whether the channel has long stood still for this player, and may be going on at origins that are out of reach. Without a
     * fallback the old playlist is still the best answer, since players wait out an outage on it, and give up on errors.
     */
    boolean isHiddenFrom(Caller caller) {
        return news.isHidden() && hasLongAwaitedNews(caller, movedNs);
    }

    private boolean hasLongAwaitedNews(Caller caller, long sinceNs) {
        long nowNs = clockNs.getAsLong();
        return title.live()
                && !hasEnded()
                && nowNs - sinceNs > STALE_NS
                && nowNs - rewoundNs > STALE_NS
                && rewinders.placeOf(caller).stream().noneMatch(this::isFarFromEnd);
    }

    /** A player asks for a live file, or this range of it. */
    void onAsked(Caller caller, List<Piece> pieces, @Nullable String range) {
        ByteRange bytes = ByteRange.parse(range, FileSender.size(pieces));
        pieces.stream()
                .filter(piece -> bytes == null || piece.end() > bytes.from())
                .findFirst()
                .filter(OpenTitle::isMedia)
                .ifPresent(piece -> rewinders.onAsked(caller, piece.key(title.id())));
    }

    private void onFetched(Piece piece) {
        if (title.live() && isMedia(piece)) {
            rewinders.onFetched(piece.key(title.id()));
            if (isFarFromEnd(piece.key(title.id()))) {
                rewoundNs = clockNs.getAsLong();
            }
        }
    }

    private static boolean isMedia(Piece piece) {
        return piece.track() >= TrackLayout.FIRST_MEDIA_TRACK && piece.track() != TrackLayout.KEY_TRACK;
    }

    private boolean isFarFromEnd(long segment) {
        Contents known = index;
        return known != null && known.countAfter(segment, title.id()) * segmentNs > STALE_NS;
    }

    private Contents refreshUnlessJustFailed(Patience patience, Need need, long askedNs)
            throws Unavailable, InterruptedException {
        if (failure != null && clockNs.getAsLong() - failedNs < FRESH_NS) {
            throw failure;
        }
        try {
            return refresh(patience, need, askedNs);
        } catch (Unavailable e) {
            failure = e;
            failedNs = clockNs.getAsLong();
            throw e;
        }
    }

    private boolean isStale() {
        return clockNs.getAsLong() - lookedNs > STALE_NS && !hasEnded();
    }

    private boolean hasEnded() {
        Contents known = index;
        return known != null && known.index().hasEnded();
    }

    private Contents refresh(Patience patience, Need need, long askedNs) throws Unavailable, InterruptedException {
        Contents known = index;
        doubtIfStill(known);
        if (known == null) {
            return show(
                    title.live()
                            ? awaitFirst(patience)
                            : indexes.load(SegmentKey.of(title.id(), TrackLayout.INDEX_TRACK, 0), patience));
        }
        boolean hasJustAsked =
                need == Need.CERTAIN ? clockNs.getAsLong() - certainNs < FRESH_NS : lookedNs - askedNs > 0;
        if (!title.live() || (hasJustAsked && !isStale())) {
            return known;
        }
        try {
            setNewerIsMissing(news.look(patience, need == Need.CERTAIN));
            lookedNs = clockNs.getAsLong();
            if (need != Need.LAGGING) {
                lag.end();
            }
            int edge = need == Need.LAGGING
                    ? lag.shown(news.newest(), playback.surplusUs(), lookedNs / 1_000)
                    : news.newest();
            if (news.hasUnread(edge)) {
                return showNewer(edge, patience);
            }
            if (newerIsMissing == null) {
                confirmedNs = lookedNs;
            }
            return known;
        } catch (Unavailable e) {
            if (isStale()) {
                throw e;
            }
            return known;
        } finally {
            certainNs = need == Need.CERTAIN ? clockNs.getAsLong() : certainNs;
        }
    }

    private Contents showNewer(int sequence, Patience patience) throws Unavailable, InterruptedException {
        try {
            return show(news.read(sequence, patience));
        } catch (Unavailable e) {
            setNewerIsMissing(e);
            lag.end();
            throw e;
        }
    }

    /** The player gets the old playlist and asks for nothing, so this may be a shortage's only sign. */
    private void setNewerIsMissing(@Nullable Unavailable why) {
        newerIsMissing = why;
        if (why != null) {
            segments.onRefused(why);
        }
    }

    private Contents show(Contents loaded) {
        playback.parts().readRecords(loaded, indexAge());
        index = loaded;
        confirmedNs = clockNs.getAsLong();
        movedNs = confirmedNs;
        lookedNs = confirmedNs;
        doubtAfterNs = 0;
        vigil.onIndex(loaded);
        return loaded;
    }

    /**
     * A channel that stands still may have gone on in a new edition, and in a large fleet the next poll of the catalogue
     * is minutes away. The whole audience asks, so each does it less and less often.
     */
    private void doubtIfStill(@Nullable Contents known) {
        long stillNs = clockNs.getAsLong() - movedNs;
        if (title.live()
                && stillNs > Math.max(2 * segmentNs, doubtAfterNs)
                && (known == null || !known.index().hasEnded())) {
            doubtAfterNs = stillNs + Math.min(stillNs / 2, MOST_BETWEEN_DOUBTS_NS);
            fetcher.refreshCatalog();
        }
    }

    private Contents awaitFirst(Patience patience) throws Unavailable, InterruptedException {
        while (true) {
            try {
                var _ = news.look(patience, false);
                break;
            } catch (Unavailable e) {
                if (patience.left().compareTo(Patience.LONGEST_SILENCE.dividedBy(2)) < 0) {
                    throw e;
                }
                patience.pause(PAUSE);
            }
        }
        return news.newest() < 0 ? news.insist(patience) : news.read(news.newest(), patience);
    }
}
