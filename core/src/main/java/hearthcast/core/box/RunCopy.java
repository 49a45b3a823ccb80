package hearthcast.core.box;

import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.pool.Pool;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;

/**
 * A copy of one run that is thin, hot or cold: its lowest rung first, and perhaps an upper one. It serves each segment as
 * soon as it has it, and a rung that is whole survives a restart, unless it is a channel's.
 */
final class RunCopy extends Copy {
    /** A copy waits this long for other boxes before it asks an origin: for a lowest rung that is needed, and otherwise. */
    private static final long LOW_PATIENCE_US = 2_500_000;

    private static final long PATIENCE_US = 15_000_000;

    /** A segment that viewers need within this time is pressing. */
    private static final long PRESSING_US = 9_000_000;

    /** A segment with fewer holders than this is rare, and its copy claims to be due so soon. */
    private static final int FEW_HOLDERS = 4;

    private static final long RARE_US = 500_000;

    /** So many viewers make a copy pressing, as they do for the shard. */
    private static final int CROWD = 3;

    private static final long NEWS_EVERY_US = 400_000;

    /** A box wakes for every datagram, and a plan looks at the whole run. */
    private static final long PLAN_EVERY_US = 150_000;

    private final Store store;

    /** For each rung of a channel's run, the segments that origins lack: the window has passed them, or the rung came later. */
    private final int[] absent;

    private int from;

    private long neededUs;
    private boolean pressing;
    private boolean crowded;
    private boolean thronged;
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

        void saveRun(long firstSegment, boolean kept);
    }

    RunCopy(Copier copier, Store store, Reel reel) {
        super(copier, reel, -1);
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
        return (long) (bytes * (reel.end() - reel.first()));
    }

    @Override
    void onOrder(OrderDecoder order, int rung, long nowUs) {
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
        crowded |= viewers >= CROWD && !reel.isCheap() && store.isBare();
        pressing |= crowded;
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
            copier.home.alarm.wakeAt(planUs);
            return false;
        }
        planUs = nowUs + PLAN_EVERY_US;
        if (collect((download, content) -> store.put(download.segment, content), nowUs)) {
            storedUs = nowUs;
            untold = true;
        }
        whole = plan(nowUs);
        if (whole) {
            stopFetching();
        } else {
            boolean patient = !root && pool().connected() > 1;
            pool().setStarved(nowUs - fedUs > (patient ? 2 * PATIENCE_US : LOW_PATIENCE_US));
            copier.home.alarm.wakeAt(untold ? Math.max(nowUs, toldUs) + NEWS_EVERY_US : nowUs + LOW_PATIENCE_US);
        }
        boolean news = untold && (whole || nowUs - toldUs >= NEWS_EVERY_US);
        toldUs = news ? nowUs : toldUs;
        untold &= !news;
        return news;
    }

    @Override
    void drop() {
        for (int rung = 0; rung <= reel.top(); rung++) {
            save(rung, false);
        }
        super.drop();
    }

    @Override
    protected void discard(int rung, int sequence) {
        store.release(reel.segment(rung, sequence));
    }

    /** Fetches the first two segments that some box has, and tries the origin for one that none has. Returns whether all are in. */
    private boolean plan(long nowUs) {
        Pool pool = pool();
        pool.expect(from, neededUs, Times.NEVER);
        pool.like(
                (held[0] | absent[0]) == all() || store.isShelved(reel, 0) || pool.holders(0, from, -1) > 0
                        ? rungs
                        : 1);
        int count = reel.end() - first;
        int offered = 0;
        int unoffered = 0;
        for (int rung = 0; rung <= reel.top(); rung++) {
            boolean shelved = store.isShelved(reel, rung);
            int atHand = pool.offered(rung);
            for (int nth = 0; nth < count && (rungs >>> rung & 1) != 0; nth++) {
                int sequence = first + (from - first + nth) % count;
                Copying download = coming(rung, sequence);
                if (download != null && reel.isPast() && download.isMissing()) {
                    absent[rung] |= 1 << (sequence - first);
                    coming.remove(download);
                    copier.stop(download);
                    continue;
                } else if (download == null
                        && (shelved || has(rung, sequence) || (absent[rung] >>> (sequence - first) & 1) != 0)) {
                    continue;
                }
                long originUs = root ? 0 : storedUs + (rung == 0 ? LOW_PATIENCE_US : PATIENCE_US);
                boolean begins =
                        (atHand >>> (sequence - first) & 1) != 0 ? offered++ < 2 : unoffered++ < 1 && nowUs >= originUs;
                download = download == null && begins && !store.isBusy() ? start(rung, sequence) : download;
                if (download != null) {
                    time(download, nth, originUs, nowUs);
                }
            }
            save(rung, held[rung] == all());
        }
        fedUs = offered > 0 ? nowUs : fedUs;
        return offered + unoffered == 0;
    }

    private void time(Copying download, int nth, long originUs, long nowUs) {
        boolean unwanted =
                download.sequence < from || (!store.isBare() && nowUs - Math.max(usedUs, neededUs) > PATIENCE_US);
        long leftUs = unwanted ? 4 * PRESSING_US : Math.max(4_000_000, neededUs + nth * reel.periodUs() - nowUs);
        boolean lowest = download.rung == 0;
        leftUs += lowest ? 0 : 3_000_000;
        Rank rank = pressing && leftUs <= PRESSING_US
                ? (lowest ? Rank.RESCUE : Rank.COPY)
                : lowest ? Rank.SOON : Rank.AHEAD;
        // A crowd is spread over the whole run, and turns to the origin for every segment that no box has yet.
        boolean awaited = crowded && lowest && download.holders() == 0;
        // Where even the lowest rung is dear, viewers would use up its first holders, and it would never spread.
        boolean rare = thronged && lowest && !reel.isCheap() && download.holders() < FEW_HOLDERS;
        rank = awaited || rare ? Rank.RESCUE : unwanted ? Rank.BACKGROUND : rank;
        download.plan(rank, nowUs + (rare ? RARE_US : leftUs) + nth, originUs);
    }

    private void save(int rung, boolean kept) {
        if (kept != isSaved(rung) && !reel.isPast()) {
            saved ^= 1 << rung;
            store.saveRun(reel.segment(rung, first), kept);
        }
    }

    private int all() {
        return Chunks.mask(0, reel.end() - first);
    }
}
