package hearthcast.hls.gateway;

import hearthcast.client.Fetched;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Track;
import hearthcast.hls.Layout;
import hearthcast.hls.Piece;
import hearthcast.hls.TitleIndex.Rung;
import hearthcast.hls.gateway.Unavailable.Kind;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** How one edition's segments are asked for. Thread-safe; calls block. */
final class Playback {
    private static final int LEAST_DEADLINE_MS = 4000;

    private final int title;
    private final SegmentFetcher fetcher;
    private final Segments segments;
    private final Ceiling ceiling = new Ceiling();
    private final AtomicInteger lastSequence = new AtomicInteger(Integer.MIN_VALUE);

    Playback(int title, SegmentFetcher fetcher, Segments segments) {
        this.title = title;
        this.fetcher = fetcher;
        this.segments = segments;
    }

    long key(Piece piece) {
        return SegmentKey.of(title, piece.track(), piece.sequence());
    }

    /**
     * The piece's bytes, verified.
     *
     * @param rungs those that the player can be steered among, lowest first
     */
    Fetched fetch(Piece piece, List<Rung> rungs, Patience patience, Memory.Share room)
            throws Unavailable, InterruptedException {
        long segment = key(piece);
        byte[] inline = piece.inline();
        if (inline != null) {
            return new Fetched(segment, inline, Fetched.From.CACHE);
        }
        Track track = fetcher.catalog().track(segment);
        if (track == null || piece.track() < Layout.FIRST_MEDIA_TRACK || piece.track() == Layout.KEY_TRACK) {
            return segments.fetch(segment, Duration.ofMillis(LEAST_DEADLINE_MS), patience.left(), true, room);
        }
        long step = (long) piece.sequence() - lastSequence.getAndSet(piece.sequence());
        boolean startup = Math.abs(step) > 2;
        int segmentMs = track.segmentMs();
        Duration deadline = Duration.ofMillis(Math.max(LEAST_DEADLINE_MS, segmentMs));
        Rung rung = rungs.stream()
                .filter(one -> one.track() == piece.track())
                .findFirst()
                .orElse(null);
        if (rung == null) {
            return segments.fetch(segment, deadline, patience.left(), startup, room);
        }
        long startNs = System.nanoTime();
        Fetched fetched =
                rung.hasLower() ? fetchOrSteer(segment, rung.kbps(), segmentMs, startup, patience, room) : null;
        if (fetched == null) {
            fetched = segments.fetch(segment, deadline, patience.left(), startup, room);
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
    private @Nullable Fetched fetchOrSteer(
            long segment, int kbps, int segmentMs, boolean startup, Patience patience, Memory.Share room)
            throws Unavailable, InterruptedException {
        int closedMs = ceiling.closedForMs(kbps, System.nanoTime());
        if (closedMs == 0) {
            Duration time = Duration.ofMillis(Math.clamp(segmentMs, LEAST_DEADLINE_MS / 2, LEAST_DEADLINE_MS))
                    .dividedBy(ceiling.isDescending(System.nanoTime()) ? 2 : 1);
            try {
                return segments.fetch(segment, time, patience.atMost(time), startup, room);
            } catch (Unavailable e) {
                if (e.kind() == Kind.OUTAGE) {
                    return null;
                }
                closedMs = ceiling.onShortage(kbps, System.nanoTime());
            }
        }
        throw new Unavailable(Kind.STEP_DOWN, "too little capacity for this rung; take a lower one", closedMs);
    }
}
