package hearthcast.core.scheduler;

import hearthcast.core.Tuning;
import hearthcast.wire.ShareDecoder;
import hearthcast.wire.WantEncoder;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongCounterMap;

/** The shares of the cap that origins have lent this shard, and who may draw on them. */
final class Central {
    private static final long WANT_EVERY_US = 100_000;
    private static final long SHARE_VALID_US = 700_000;

    /** No new lease goes to an origin whose queue is already this long. */
    private static final int MOST_BACKLOG_US = 600_000;

    /** While the cap is contended, one home gets at most so many leases in a window. */
    private static final int MOST_LEASES_PER_HOME = 16;

    private static final long HOME_WINDOW_US = 8_000_000;
    private static final int MOST_HOMES = 1 << 20;

    private static final double STOCK_SHARE = 0.5;

    /** Caches count as cold when requests for what no box holds exceed the share by this factor. */
    private static final double COLD = 1.2;

    /** Copies leave the share alone for this long after it could not serve a viewer. */
    private static final long QUIET_US = 4_000_000;

    /** One origin's share. */
    static final class Share {
        final long address;
        long term;
        long bytesPerS;
        long stampUs = Long.MIN_VALUE / 2;
        int backlogUs;
        long capBytesPerS;
        private long originClockUs;
        private long heardUs;

        Share(long address) {
            this.address = address;
        }

        /** The origin's clock will read at least this when the shard's reads {@code atUs}. */
        long originTimeUs(long atUs) {
            return originClockUs + Tuning.discountDrift(atUs - heardUs);
        }
    }

    final Allowance allowance = new Allowance();
    private final Allowance stocking = new Allowance();
    private final Context context;
    private final List<Share> shares = new ArrayList<>();
    private final Long2LongCounterMap leasesByHome = new Long2LongCounterMap(0);
    private final WantEncoder want = new WantEncoder();
    private long deniedUs = Long.MIN_VALUE / 2;
    private double usualBytesPerS;
    private double coldBytes;
    private double coldBytesPerS;
    private double wantedBytes;
    private double wantedBytesPerS;
    private long wantUs;
    private long clearHomesUs;

    /** Shards number their central leases apart, since all draw on the same term. */
    private int nextNumber;

    Central(Context context) {
        this.context = context;
        this.nextNumber = context.random.nextInt();
    }

    /** Counts towards the share that the shard asks for. */
    void want(double bytes) {
        wantedBytes += bytes;
    }

    /** A viewer wants a segment that no box here holds. */
    void onCold(double bytes) {
        coldBytes += bytes;
    }

    boolean allows(long home, double bytes, double dearness) {
        if (!allowance.allows(bytes, dearness, context.nowUs)) {
            deniedUs = context.nowUs;
            return false;
        }
        return !allowance.isContended() || leasesByHome.get(home) < MOST_LEASES_PER_HOME;
    }

    /**
     * Whether a first copy for a shelf may be fetched. Copies use only what viewers leave, unless caches are so cold
     * that the share could not carry the viewers anyway. Copies are then the only cure, and get a fixed part of it.
     */
    boolean takeForStock(double bytes) {
        if (allowance.isFull(context.nowUs) && context.nowUs - deniedUs > QUIET_US && backlogUs() == 0) {
            return true;
        }
        stocking.setRate(
                coldBytesPerS > COLD * usualBytesPerS ? allowance.bytesPerS() * STOCK_SHARE : 0, context.nowUs);
        boolean allowed = stocking.allows(bytes, 0, context.nowUs) && allowance.allowsOverdraft(context.nowUs);
        stocking.take(allowed ? bytes : 0);
        return allowed;
    }

    /** Picks an origin in proportion to its share. Call only after {@link #allows}. */
    Share take(long home, double bytes) {
        allowance.take(bytes);
        if (leasesByHome.size() < MOST_HOMES) {
            leasesByHome.incrementAndGet(home);
        }
        double draw = context.random.nextDouble() * allowance.bytesPerS();
        for (int i = shares.size() - 1; i > 0; i--) {
            draw -= (double) shares.get(i).bytesPerS;
            if (draw < 0) {
                return shares.get(i);
            }
        }
        return shares.getFirst();
    }

    int nextNumber() {
        return nextNumber++;
    }

    /** How long the origin's queue and cap would make these bytes take. */
    double delayUs(double bytes) {
        return shares.isEmpty() ? 0 : backlogUs() + bytes * 1e6 / (double) Math.max(1, shares.getFirst().capBytesPerS);
    }

    private int backlogUs() {
        return shares.isEmpty() ? 0 : shares.getFirst().backlogUs;
    }

    void onShare(ShareDecoder lent) {
        for (Share share : shares) {
            if (share.address == context.link.sender()
                    && lent.stampUs() > share.stampUs
                    && lent.stampUs() <= context.nowUs) {
                share.term = lent.term();
                share.bytesPerS = lent.backlogUs() > MOST_BACKLOG_US ? lent.bytesPerS() / 2 : lent.bytesPerS();
                share.stampUs = lent.stampUs();
                share.backlogUs = lent.backlogUs();
                share.capBytesPerS = lent.capBytesPerS();
                share.originClockUs = lent.originClockUs();
                share.heardUs = context.nowUs;
            }
        }
        total();
    }

    void onTick() {
        long elapsedUs = context.nowUs - wantUs;
        if (elapsedUs < WANT_EVERY_US) {
            return;
        }
        wantUs = context.nowUs;
        double recent = wantedBytes * 1e6 / (double) elapsedUs;
        wantedBytesPerS += (recent - wantedBytesPerS) * (recent > wantedBytesPerS ? 0.3 : 0.15);
        wantedBytes = 0;
        coldBytesPerS += (coldBytes * 1e6 / (double) elapsedUs - coldBytesPerS) * 0.03;
        usualBytesPerS +=
                (allowance.bytesPerS() - usualBytesPerS) * (allowance.bytesPerS() > usualBytesPerS ? 0.3 : 0.01);
        coldBytes = 0;
        List<Long> origins = context.directory.topology().origins();
        shares.removeIf(share -> !origins.contains(share.address));
        for (long origin : origins) {
            if (shares.stream().noneMatch(share -> share.address == origin)) {
                shares.add(new Share(origin));
            }
            context.link.sendToServer(
                    origin,
                    context.link
                            .begin(want)
                            .shard(context.address())
                            .stampUs(context.nowUs)
                            .bytesPerS((long) wantedBytesPerS / origins.size()));
        }
        total();
        if (context.nowUs >= clearHomesUs) {
            clearHomesUs = context.nowUs + HOME_WINDOW_US;
            leasesByHome.clear();
        }
    }

    private void total() {
        long bytesPerS = 0;
        for (Share share : shares) {
            if (context.nowUs - share.stampUs > SHARE_VALID_US) {
                share.bytesPerS = 0;
            }
            bytesPerS += share.bytesPerS;
        }
        allowance.setRate((double) bytesPerS, context.nowUs);
        context.counters.set(ShardCounter.NOW_CENTRAL_BYTES_PER_S, bytesPerS);
    }
}
