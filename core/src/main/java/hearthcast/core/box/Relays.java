package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Segment;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.viewer.Refusal;
import hearthcast.core.viewer.Requester;
import hearthcast.core.wire.HomeLink;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Stripes of segments that the box passes on without shelving them: a live rendition's, or those of a run that a crowd
 * wants. Nobody orders this. A request under a relayed grant makes the box fetch that stripe, as a viewer would, and the
 * next ones too; when requests stop, so does the box. Stripes stay in memory, and never wear the flash.
 */
final class Relays {
    private static final long MOST_BYTES = 8 << 20;
    private static final long KEEP_US = 24_000_000;
    private static final int FETCH_US = 20_000_000;

    /** How far beyond the newest request a relay fetches. Live viewers are seldom further behind. */
    private static final int LIVE_AHEAD = 4;

    /** A relay's own supply goes this far ahead of the request that waits for it. */
    private static final long LEAD_US = 2_000_000;

    /** A relay that waits repeats its request more often than this. Without a limit, relays would keep each other busy. */
    private static final long RELAY_SILENCE_US = 2_000_000;

    private static final long HASTEN_GAP_US = 150_000;

    private record Stripe(long segment, int chunks) {}

    private record Kept(int bytes, long usedUs) {}

    private final HomeLink link;
    private final Fetcher fetcher;
    private final Cache cache;
    private final Runnable onArrival;

    /** Least recently used first. */
    private final SequencedMap<Stripe, Kept> kept = new LinkedHashMap<>();

    private final Map<Stripe, Copy> coming = new HashMap<>();
    private long keptBytes;

    Relays(HomeLink link, Fetcher fetcher, Cache cache, Runnable onArrival) {
        this.link = link;
        this.fetcher = fetcher;
        this.cache = cache;
        this.onArrival = onArrival;
    }

    boolean has(long segment, int chunks) {
        return kept.containsKey(new Stripe(segment, chunks));
    }

    /** A holder wants this stripe by then. Another relay looks ahead itself, and levels must not add up. */
    void want(long segment, int chunks, long dueUs, boolean forRelay) {
        Title title = link.directory().catalog().title(SegmentKey.title(segment));
        Track track = link.directory().catalog().track(segment);
        if (title == null || track == null) {
            return;
        }
        int sequence = SegmentKey.sequence(segment);
        Kept known = kept.get(new Stripe(segment, chunks));
        if (known != null) {
            kept.putLast(new Stripe(segment, chunks), new Kept(known.bytes, link.nowUs()));
        }
        int end = Math.min(Shelf.runEnd(sequence), track.segments());
        int last = title.live() ? sequence + LIVE_AHEAD : Math.min(sequence + 1, end - 1);
        last = forRelay ? sequence : last;
        long untilUs = link.nowUs() + (forRelay ? RELAY_SILENCE_US : track.segmentMs() * 1_500L + RELAY_SILENCE_US);
        for (Copy copy : coming.values()) {
            if (copy.stripe.chunks == chunks
                    && copy.stripe.segment >= segment
                    && copy.stripe.segment <= SegmentKey.withSequence(segment, last)) {
                copy.untilUs = Math.max(copy.untilUs, untilUs);
            }
        }
        fetchFrom(
                segment,
                chunks,
                last,
                Math.max(link.nowUs(), dueUs - LEAD_US),
                track.segmentMs() * 500L,
                untilUs,
                true);
    }

    void onWake() {
        for (Copy copy : coming.values()) {
            if (link.nowUs() >= copy.untilUs) {
                fetcher.forsake(copy.stripe.segment, copy.stripe.chunks);
            }
        }
        while (!kept.isEmpty()
                && (keptBytes > MOST_BYTES || link.nowUs() - kept.firstEntry().getValue().usedUs > KEEP_US)) {
            Map.Entry<Stripe, Kept> oldest = kept.pollFirstEntry();
            keptBytes -= oldest.getValue().bytes;
            cache.unrelay(oldest.getKey().segment, Chunks.first(oldest.getKey().chunks));
        }
    }

    /** Fetches the first stripe from here to {@code last} that is not kept. Its arrival starts the next, which is due a step later. */
    private void fetchFrom(
            long segment, int chunks, int last, long firstDueUs, long stepUs, long untilUs, boolean wanted) {
        for (int sequence = SegmentKey.sequence(segment); sequence <= last; sequence++) {
            Stripe stripe = new Stripe(SegmentKey.withSequence(segment, sequence), chunks);
            long dueUs = firstDueUs + (sequence - SegmentKey.sequence(segment)) * stepUs;
            Copy copy = coming.get(stripe);
            if (copy != null) {
                copy.last = Math.max(copy.last, last);
                if (wanted && stripe.segment == segment && link.nowUs() >= copy.hastenedUs + HASTEN_GAP_US) {
                    copy.hastenedUs = link.nowUs();
                    fetcher.hasten(segment, chunks, dueUs);
                }
                return;
            } else if (!kept.containsKey(stripe)) {
                copy = new Copy(stripe, last, dueUs, stepUs);
                copy.untilUs = untilUs;
                coming.put(stripe, copy);
                fetcher.relay(stripe.segment, chunks, FETCH_US, copy);
                fetcher.hasten(stripe.segment, chunks, dueUs);
                return;
            }
        }
    }

    private final class Copy implements Requester {
        private final Stripe stripe;
        int last;

        /** It is given up then, unless someone wants it again. */
        long untilUs;

        private final long dueUs;
        private final long stepUs;
        long hastenedUs = Long.MIN_VALUE / 2;

        Copy(Stripe stripe, int last, long dueUs, long stepUs) {
            this.dueUs = dueUs;
            this.stepUs = stepUs;
            this.stripe = stripe;
            this.last = last;
        }

        @Override
        public void onPlayed(long segment, Segment part, int centralBytes) {
            coming.remove(stripe);
            cache.relay(segment, Chunks.first(stripe.chunks), Chunks.rangeEnd(stripe.chunks), part);
            kept.put(stripe, new Kept(part.content().length, link.nowUs()));
            keptBytes += part.content().length;
            link.counters().increment(HomeCounter.COPIES_RELAYED);
            link.witness().copyStored(segment, part.content().length);
            onArrival.run();
            if (link.nowUs() < untilUs) {
                fetchFrom(segment, stripe.chunks, last, Math.max(dueUs, link.nowUs()), stepUs, untilUs, false);
            }
        }

        @Override
        public void onRefused(Refusal reason, int retryAfterMs) {
            coming.remove(stripe);
            if (reason != Refusal.NOT_PUBLISHED) {
                link.counters().increment(HomeCounter.COPIES_FAILED);
            }
        }
    }
}
