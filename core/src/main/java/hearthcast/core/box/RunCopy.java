package hearthcast.core.box;

import hearthcast.core.catalog.Hand;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.pool.Pool;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import java.util.Arrays;

/**
 * A copy of one run that is thin, hot or cold: its lowest rung first, and perhaps an upper one. It serves each segment as
 * soon as it has it, and a rung that is whole survives a restart, unless it is a channel's.
 *
 * <p>For a throng it takes one {@link Hand}. Like a relay, it then subscribes to its sources, and passes each piece on as it arrives.
 */
final class RunCopy extends Copy {
    /** A copy waits this long for other boxes before it asks an origin: for a lowest rung that is needed, and otherwise. */
    private static final long LOW_PATIENCE_US = 2_500_000;

    private static final long PATIENCE_US = 15_000_000;

    /** A segment that viewers need within this time is pressing. */
    private static final long PRESSING_US = 9_000_000;

    /** An order says when its viewer begins to read ahead, which is about this long before it must have an upper rung. */
    private static final long READ_AHEAD_US = 12_000_000;

    /** A segment with fewer holders than this is rare, and its copy claims to be due so soon. */
    private static final int FEW_HOLDERS = 4;

    private static final long RARE_US = 500_000;

    /** So many viewers make a copy pressing, as they do for the shard. */
    private static final int CROWD = 3;

    /** A hand's lowest rung goes so many segments ahead of an upper one. */
    private static final int LOW_LEAD = 4;

    /** A hand's segment goes before viewers' reading ahead from this long before they may need it, or while it has one source. */
    private static final long DEALT_AHEAD_US = 24_000_000;

    private static final long DEALT_DUE_US = 2_000_000;

    private static final long NEWS_EVERY_US = 400_000;

    /** A box wakes for every datagram, and a plan looks at the whole run. */
    private static final long PLAN_EVERY_US = 150_000;

    private final Store store;

    /** For each rung of a channel's run, the segments that origins lack: the window has passed them, or the rung came later. */
    private final int[] absent;

    private int hand = Hand.ALL;
    private int from;

    /** The first segment whose upper rung could still reach the viewer that it was ordered for. */
    private int ahead;

    private long neededUs;
    private boolean pressing;
    private boolean crowded;
    private boolean thronged;
    private boolean watched;
    private boolean whole = true;
    private boolean untold;
    private int saved;
    private long storedUs;
    private long toldUs;
    private long planUs;

    /** Where copies keep their segments. */
    interface Store {
        /** Whether this rung of the whole run is on a shelf. */
        boolean isShelved(Reel reel, int rung);

        /** Whether the box has no shelves, so that every copy is all there is. */
        boolean isBare();

        boolean isBusy();

        void put(long segment, Segment content);

        void release(long segment);

        /** Keeps the chunks before {@code end} in memory, in place of any fewer, until it is told to stop. */
        void passOn(long segment, int end, Segment part);

        void stopPassing(long segment);

        void saveRun(long firstSegment, boolean kept);
    }

    /** @param stripe if it is a sliver's, it copies only that, and does not keep it over a restart */
    RunCopy(Copier copier, Store store, Reel reel, int stripe) {
        super(copier, reel, Sliver.ofStripe(stripe) >= 0 ? stripe : -1);
        this.store = store;
        absent = new int[held.length];
        from = reel.first();
    }

    /** The rung was on the disk at the start. */
    void restore(int rung) {
        rungs |= 1 << rung;
        saved |= 1 << rung;
        held[rung] = all();
    }

    boolean isSaved(int rung) {
        return (saved >>> rung & 1) != 0;
    }

    boolean isWhole() {
        return whole;
    }

    /** What it takes when it is whole, with this rung too. */
    long bytesWith(int rung) {
        double bytes = 0;
        for (int each = 0; each <= reel.top(); each++) {
            bytes += each == rung || (rungs >>> each & 1) != 0 ? reel.bytes(each) : 0;
        }
        return (long) (bytes * (reel.end() - reel.first()) / (isOfSliver() ? Sliver.COUNT : 1));
    }

    boolean isOfSliver() {
        return stripe != -1;
    }

    @Override
    long key(long segment) {
        return isOfSliver() ? Sliver.key(segment, Sliver.ofStripe(stripe)) : segment;
    }

    @Override
    void onOrder(OrderDecoder order, int rung, long nowUs) {
        boolean isNew = whole && held[0] == 0 && rungs == 1;
        hand = !isOfSliver() && (isNew || hand == order.stripe()) ? order.stripe() : Hand.ALL;
        if (whole || (rungs >>> rung & 1) == 0) {
            from = Math.clamp(SegmentKey.sequence(order.segment()), reel.first(), reel.end() - 1);
            neededUs = nowUs + order.neededUs();
            storedUs = nowUs;
            fedUs = nowUs;
        }
        crowded |= order.pressing() > 0;
        thronged |= order.pressing() > 1;
        pressing |= crowded || (root && reel.isCheap());
        rungs |= 1 << rung;
        whole = false;
        planUs = 0;
    }

    /** A dear copy that was ordered for a lone viewer becomes pressing once a crowd waits for it. */
    void onWatchedBy(int viewers) {
        watched = viewers >= CROWD;
        crowded |= watched && !reel.isCheap() && store.isBare();
        pressing |= crowded;
    }

    @Override
    int listedStripe() {
        return isOfSliver() ? stripe : hand;
    }

    @Override
    void onLost(int rung, int sequence) {
        save(rung, false);
        super.onLost(rung, sequence);
    }

    @Override
    boolean tend(long nowUs) {
        if (whole) {
            return false;
        } else if (nowUs < planUs && !hasArrivals()) {
            feed(nowUs);
            copier.home.alarm.wakeAt(planUs);
            return false;
        }
        planUs = nowUs + PLAN_EVERY_US;
        if (collect(this::keep, nowUs)) {
            storedUs = nowUs;
            usedUs = root || hand != Hand.ALL ? nowUs : usedUs;
            untold = true;
        }
        whole = plan(nowUs);
        if (whole) {
            stopFetching();
        } else {
            feed(nowUs);
            boolean patient = !root && !thronged && pool().connected() > 1;
            pool().setStarved(nowUs - fedUs > (patient ? 2 * PATIENCE_US : LOW_PATIENCE_US));
            copier.home.alarm.wakeAt(untold ? Math.max(nowUs, toldUs) + NEWS_EVERY_US : nowUs + LOW_PATIENCE_US);
        }
        boolean news = untold && (whole || hand != Hand.ALL || nowUs - toldUs >= NEWS_EVERY_US);
        toldUs = news ? nowUs : toldUs;
        untold &= !news;
        return news;
    }

    private void keep(Copying download, Segment content) {
        store.put(key(download.segment), content);
        stopPassing(download);
    }

    private void stopPassing(Copying download) {
        if (download.passed != 0) {
            store.stopPassing(download.segment);
        }
    }

    private void feed(long nowUs) {
        if (hand == Hand.ALL) {
            return;
        }
        for (Copying download : coming) {
            if (download.hasMoreToPass()) {
                download.passed = download.prefix();
                store.passOn(download.segment, Chunks.rangeEnd(download.passed), download.prefixContent());
            }
        }
        pool().subscription().tend(coming, nowUs);
    }

    @Override
    void drop() {
        coming.forEach(this::stopPassing);
        for (int rung = 0; rung <= reel.top(); rung++) {
            save(rung, false);
        }
        super.drop();
    }

    @Override
    protected void discard(int rung, int sequence) {
        store.release(key(reel.segment(rung, sequence)));
    }

    /**
     * Fetches the first two segments that some box has, and tries the origin for one that none has. A hand's parents are told of
     * all at once. Returns whether all are in.
     */
    private boolean plan(long nowUs) {
        Pool pool = pool();
        int count = reel.end() - first;
        int next = 0;
        while (next < count && !Hand.has(hand, sequence(0, next))) {
            next++;
        }
        pool.expect(sequence(0, next), neededUs, Times.NEVER);
        boolean hasLow = (held[0] | absent[0]) == all() || store.isShelved(reel, 0) || pool.holders(0, from, -1) > 0;
        pool.like(hasLow || hand != Hand.ALL ? rungs : 1);
        int played = (int) Math.min(count, Math.max(0, nowUs - neededUs) / reel.periodUs());
        ahead = hand == Hand.ALL && played > 0 ? from + played + Hand.OPENING : from;
        int[] lacked = new int[held.length];
        int[] atHand = new int[held.length];
        for (int rung = 0; rung < held.length; rung++) {
            lacked[rung] = (rungs >>> rung & 1) == 0 ? 0 : lacked(rung);
            atHand[rung] = lacked[rung] == 0 ? 0 : pool.offered(rung);
        }
        int offered = 0;
        // Counted by rung, so that an upper one which the origin withholds never holds up the lowest.
        int[] unoffered = new int[held.length];
        int lead = hand == Hand.ALL ? count : LOW_LEAD;
        for (int step = 0; step < count + lead; step++) {
            for (int rung = 0; rung <= reel.top(); rung++) {
                int nth = rung == 0 ? step : step - lead;
                int sequence = lacked[rung] == 0 || nth < 0 || nth >= count ? -1 : sequence(rung, nth);
                if (sequence < 0 || (lacked[rung] >>> (sequence - first) & 1) == 0) {
                    continue;
                }
                long originUs = root ? 0 : storedUs + (rung == 0 ? LOW_PATIENCE_US : PATIENCE_US);
                boolean isOffered = (atHand[rung] >>> (sequence - first) & 1) != 0;
                boolean begins = isOffered
                        ? offered++ < 2
                        : unoffered[rung]++ < 1
                                && (rung == 0 || hand != Hand.ALL || unoffered[0] == 0)
                                && nowUs >= originUs;
                if (hand != Hand.ALL) {
                    // Bids must not grow with the tree. A leader may try for a second, while its peer has the first.
                    boolean mayBid = root ? begins || (!isOffered && unoffered[rung] <= 2) : begins && rung == 0;
                    originUs = mayBid ? originUs : Times.NEVER;
                }
                Copying download = coming(rung, sequence);
                if (download == null && (begins || hand != Hand.ALL) && !store.isBusy()) {
                    download = start(rung, sequence);
                }
                if (download != null) {
                    time(download, nth, originUs, nowUs);
                }
            }
        }
        for (int rung = 0; rung <= reel.top(); rung++) {
            save(rung, held[rung] == all());
        }
        fedUs = offered > 0 ? nowUs : fedUs;
        return Arrays.stream(lacked).allMatch(segments -> segments == 0);
    }

    /** The nth that it fetches of this rung. Few of a throng play a title's opening on an upper rung, so that comes last. */
    private int sequence(int rung, int nth) {
        int start = rung > 0 && hand != Hand.ALL && from == 0
                ? Hand.OPENING
                : rung > 0 && ahead < reel.end() ? ahead : from;
        return first + Math.floorMod(start - first + nth, reel.end() - first);
    }

    /** The segments of this rung that it has yet to get. It gives up on those of a channel that origins lack. */
    private int lacked(int rung) {
        boolean shelved = store.isShelved(reel, rung);
        int lacked = 0;
        for (int sequence = reel.end() - 1; sequence >= first; sequence--) {
            Copying download = coming(rung, sequence);
            // Every joiner needs the opening at once, so all hands have it where that is cheap.
            boolean isDealt = Hand.has(hand, sequence) || (rung == 0 && sequence < Hand.OPENING && reel.isCheap());
            if (download != null && reel.isPast() && download.isMissing()) {
                absent[rung] |= 1 << (sequence - first);
                coming.remove(download);
                stopPassing(download);
                copier.stop(download);
            } else if (download != null
                    || (isDealt
                            && !shelved
                            && (absent[rung] >>> (sequence - first) & 1) == 0
                            && !has(rung, sequence))) {
                lacked |= 1 << (sequence - first);
            }
        }
        return lacked;
    }

    private void time(Copying download, int nth, long originUs, long nowUs) {
        boolean unwanted =
                download.sequence < from || (!store.isBare() && nowUs - Math.max(usedUs, neededUs) > PATIENCE_US);
        long leftUs = unwanted ? 4 * PRESSING_US : Math.max(4_000_000, neededUs + nth * reel.periodUs() - nowUs);
        boolean lowest = download.rung == 0;
        int holders = download.holders();
        if (hand != Hand.ALL && (!lowest || reel.isCheap())) {
            boolean isUrgent = (holders == 0 && nowUs >= originUs) || (lowest && leftUs <= PRESSING_US);
            boolean isSoon = leftUs < DEALT_AHEAD_US || holders < 2;
            long dueInUs = isUrgent && lowest ? RARE_US : isSoon ? DEALT_DUE_US + (lowest ? 0 : LOW_LEAD) : leftUs;
            download.plan(isUrgent ? Rank.RESCUE : isSoon ? Rank.COPY : Rank.AHEAD, nowUs + dueInUs + nth, originUs);
            return;
        }
        leftUs += lowest ? 0 : 3_000_000;
        Rank rank = pressing && leftUs <= PRESSING_US
                ? (lowest ? Rank.RESCUE : Rank.COPY)
                : lowest ? Rank.SOON : Rank.AHEAD;
        // A crowd is spread over the whole run, and turns to the origin for every segment that no box has yet.
        boolean awaited = crowded && lowest && holders == 0;
        // Where even the lowest rung is dear, viewers would use up its first holders, and it would never spread.
        boolean rare = thronged && lowest && !reel.isCheap() && holders < FEW_HOLDERS;
        // What the first copy leaves at the origin, each later viewer would fetch from there.
        Rank idle = root && holders == 0 ? Rank.AHEAD : Rank.BACKGROUND;
        rank = awaited || rare ? Rank.RESCUE : unwanted ? idle : rank;
        if (!lowest && holders == 0 && download.sequence < ahead) {
            // Under a short cap, a copy that took these first would stay behind its viewer, and all of it be in vain.
            rank = rank.atMost(idle);
            leftUs += Shelf.RUN * reel.periodUs();
        } else if (!lowest && holders == 0 && root && !unwanted) {
            rank = rank.isAbove(Rank.SOON) ? rank : Rank.SOON;
        }
        if (!lowest && holders == 0 && !thronged && !watched && !store.isBare()) {
            // It serves no more viewers than a viewer's own try does, which must not wait behind it. See
            // journal/ranking.md.
            rank = rank.atMost(Rank.SOON);
            leftUs += READ_AHEAD_US;
        }
        download.plan(rank, nowUs + (rare ? RARE_US : leftUs) + nth, originUs);
    }

    private void save(int rung, boolean kept) {
        if (kept != isSaved(rung) && !reel.isPast() && !isOfSliver()) {
            saved ^= 1 << rung;
            store.saveRun(reel.segment(rung, first), kept);
        }
    }

    private int all() {
        return Chunks.mask(0, reel.end() - first);
    }
}
