package hearthcast.core.scheduler;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.protocol.auth.Appraisal;
import hearthcast.protocol.auth.Worth;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.Sizes;

/**
 * Works out a grant's {@link Appraisal}. Its worth must cover every lease that may be cut off and taken again, and so is about three
 * times its reel. But a holder verifies each chunk once, so it never needs more than the reel, even if one box sends it all.
 */
final class Appraiser {
    /** With pools of five, one of so many boxes is in a thirteenth of a viewer's pools. */
    private static final int MANY_BOXES = 64;

    /** A player may go back in its run under the same grants. With so many segments each, a pool of four covers all of it. */
    private static final int SEGMENTS_BACK = Shelf.RUN / 4;

    /** A live holder renews at least 10 s early, so this leaves 25 s for catching up. */
    private static final long LIVE_US = Sizes.GRANT_LIFE_US + 15_000_000;

    /** A live rung is listed by its first segments, as at least half of its declared peak. */
    private static final int LIVE_PEAK_TIMES = 2;

    /** A live track that is on no ladder declares nothing, and may have begun with a still picture: 8 Mbps, or 2 for sound or an index. */
    private static final double UNDECLARED_BYTES_PER_S = 1e6;

    private static final double UNDECLARED_CHEAP_BYTES_PER_S = 250e3;

    private Appraiser() {}

    /** For a grant up to this rung. */
    static int appraise(Question ask, Reel reel, int granted, int stripe, Roster roster) {
        double largest = 0;
        double all = 0;
        for (int rung = 0; rung <= granted; rung++) {
            int chunks = granted == 0 ? Chunks.COUNT : Integer.bitCount(reel.chunks(rung, stripe));
            double bytes = segmentBytes(reel, rung) * chunks / Chunks.COUNT;
            largest = Math.max(largest, bytes);
            all += bytes;
        }
        // A copy may take every rung. A viewer takes one, and on demand perhaps the lowest first.
        double each = ask.forCopy ? all : largest + (granted == 0 || reel.isLive() ? 0 : segmentBytes(reel, 0));
        long from = ask.forCopy ? reel.first() : Math.max(reel.first(), ask.sequence() - SEGMENTS_BACK);
        long segments = reel.isLive() ? Math.ceilDiv(LIVE_US, reel.periodUs()) : reel.end() - from;
        long bytes = Math.round(each) * segments;
        if (roster.size() < MANY_BOXES) {
            return Appraisal.of(bytes, Appraisal.Pairing.FORCED);
        }
        Isp isp = roster.ispOf(ask.candidates);
        boolean meetAgain = ask.forCopy || reel.title().live() || (isp != null && isp.boxes < MANY_BOXES);
        return Appraisal.of(bytes, meetAgain ? Appraisal.Pairing.LASTING : Appraisal.Pairing.DRAWN);
    }

    /** The most that a run of its segments can have on average. */
    private static double segmentBytes(Reel reel, int rung) {
        int listed = reel.track(rung).largestBytes();
        double largest = listed > 0 ? listed : Worth.UNKNOWN_SEGMENT_BYTES;
        if (!reel.title().live()) {
            return largest;
        }
        double undeclared = reel.top() > 0 ? 0 : reel.isCheap() ? UNDECLARED_CHEAP_BYTES_PER_S : UNDECLARED_BYTES_PER_S;
        return Math.min(
                largest, Math.max(LIVE_PEAK_TIMES * reel.bytes(rung), undeclared * (double) reel.periodUs() / 1e6));
    }
}
