package hearthcast.core.scheduler;

import hearthcast.core.Tuning;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.ServerLink;
import hearthcast.wire.ShareDecoder;
import hearthcast.wire.WantEncoder;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The shares of the cap that origins have lent this shard, and who may draw on them. */
final class Central {
    private static final long WANT_EVERY_US = 100_000;
    private static final long SHARE_VALID_US = 700_000;

    /** An origin whose queue is this long is given half as much. */
    private static final int MOST_BACKLOG_US = 600_000;

    /** While the cap is contended, one home gets at most so many leases in a window. */
    private static final int MOST_LEASES_PER_HOME = 16;

    private static final long HOME_WINDOW_US = 8_000_000;

    /** The same for a home that says it is a relay, whose leases are for small stripes: more than it could pass on. */
    private static final double MOST_BYTES_PER_RELAY = 16e6;

    /** The part of the share that relays may take, and that seeding gets while caches are cold. */
    private static final double SEEDING_SHARE = 0.9;

    /** Otherwise copies leave the share alone for this long after it could not serve a viewer. */
    private static final long QUIET_US = 4_000_000;

    /** First copies for relays serve crowds, and may take the share this far into debt. */
    private static final double RELAY_DEBT_S = 3;
    /** Upper rungs stop sooner, so that the rung that everyone falls back on is always there. */
    private static final double UPPER_DEBT_S = 2;

    /** The shard's part of a lease on an origin. */
    record Lease(int origin, long term, int number, long segment, int chunks, long expiresUs, int durationUs) {}

    private static final class Share {
        final long address;
        long term;
        long bytesPerS;
        long stampUs = Long.MIN_VALUE / 2;
        int backlogUs;
        long capBytesPerS;

        /** The origin's clock read at least this when the shard's read {@code heardUs}. */
        long originClockUs;

        long heardUs;

        Share(long address) {
            this.address = address;
        }
    }

    private final ServerLink link;
    private final RandomGenerator random;
    private final int leaseUs;
    private final RungBucket bucket = new RungBucket();
    private final RungBucket relaying = new RungBucket();
    private final RungBucket seeding = new RungBucket();
    private final RateCounter leasesByHome = new RateCounter(HOME_WINDOW_US);
    private final WantEncoder want = new WantEncoder();
    private List<Share> shares = List.of();
    private long deniedUs = Long.MIN_VALUE / 2;
    private double relayedBytes;
    private double relayedBytesPerS;
    private double coldBytes;
    private double coldBytesPerS;
    private double wantedBytes;
    private double wantedBytesPerS;
    private long wantUs;
    private long down;

    /** Shards number their leases apart, since all draw on the same term. */
    private int nextNumber;

    Central(ServerLink link, RandomGenerator random, int leaseUs) {
        this.link = link;
        this.random = random;
        this.leaseUs = leaseUs;
        this.nextNumber = random.nextInt();
    }

    long bytesPerS() {
        return (long) bucket.bytesPerS();
    }

    /** A bit for each shard of this region that the origin has not heard from. */
    long down() {
        return down;
    }

    /** Counts towards the share that the shard asks for. */
    void want(double bytes) {
        wantedBytes += bytes;
    }

    /** A viewer wants a segment that no box here has held. */
    void onCold(double bytes) {
        coldBytes += bytes;
    }

    /** Whether viewers want more of what no box holds than the share could carry. Seeding is then the only cure. */
    boolean isCold() {
        return coldBytesPerS > bucket.bytesPerS() && bucket.bytesPerS() > 0;
    }

    /** Whether no viewer has been turned away lately. */
    boolean isQuiet(long nowUs) {
        return nowUs - deniedUs > QUIET_US;
    }

    /** Whether the share could afford this now. It changes nothing. */
    boolean affords(double bytes, double cost, long nowUs) {
        return bucket.allows(bytes, cost, nowUs);
    }

    /** A lease for a viewer, or null if the share cannot afford it or the bytes would come too late. */
    @Nullable
    Lease forViewer(Question ask, long segment, int chunks, double bytes, double cost) {
        Share first = shares.isEmpty() ? null : shares.getFirst();
        double takesUs = first == null ? 0 : first.backlogUs + bytes * 1e6 / (double) Math.max(1, first.capBytesPerS);
        if (!bucket.allows(bytes, cost, ask.nowUs) || (cost > 0 && takesUs + cost * ask.slackUs / 4 > ask.slackUs)) {
            deniedUs = ask.nowUs;
            return null;
        }
        return isOverLimit(ask) ? null : take(ask, segment, chunks, bytes);
    }

    private boolean isOverLimit(Question ask) {
        return bucket.isContended()
                && leasesByHome.count(ask.home, ask.nowUs) > MOST_LEASES_PER_HOME * (ask.isForViewer() ? 1 : 4);
    }

    @Nullable
    Lease forRelay(Question ask, long segment, int chunks, double bytes, boolean isLowest) {
        boolean allowed = relaying.allowsDebt(isLowest ? RELAY_DEBT_S : UPPER_DEBT_S, ask.nowUs)
                && !(relaying.isContended() && leasesByHome.count(~ask.home, ask.nowUs) * bytes > MOST_BYTES_PER_RELAY);
        if (!allowed) {
            return null;
        }
        relaying.take(bytes);
        relayedBytes += bytes;
        return take(ask, segment, chunks, 0);
    }

    /** A first copy for a shelf gets what viewers leave, or a reserved part of the share while caches are cold. */
    @Nullable
    Lease forShelf(Question ask, long segment, double bytes) {
        seeding.setRate(isCold() ? bucket.bytesPerS() * SEEDING_SHARE : 0, ask.nowUs);
        if (seeding.allowsDebt(0, ask.nowUs) && !isOverLimit(ask) && bucket.allowsDebt(RELAY_DEBT_S, ask.nowUs)) {
            seeding.take(bytes);
            return take(ask, segment, -1, bytes);
        }
        boolean idle = bucket.isFull(ask.nowUs) && isQuiet(ask.nowUs) && shares.getFirst().backlogUs < WANT_EVERY_US;
        return idle ? take(ask, segment, -1, bytes) : null;
    }

    void onShare(ShareDecoder lent, long nowUs) {
        if (lent.origin() < shares.size()) {
            Share share = shares.get(lent.origin());
            if (lent.stampUs() > share.stampUs && lent.stampUs() <= nowUs) {
                share.term = lent.term();
                share.bytesPerS = lent.backlogUs() > MOST_BACKLOG_US ? lent.bytesPerS() / 2 : lent.bytesPerS();
                share.stampUs = lent.stampUs();
                share.backlogUs = lent.backlogUs();
                share.capBytesPerS = lent.capBytesPerS();
                share.originClockUs = lent.originClockUs();
                share.heardUs = nowUs;
                down = lent.down() == ShareDecoder.downNullValue() ? 0 : lent.down();
            }
        }
        total(nowUs);
    }

    /** @param own this shard's address in the directory */
    void onTick(List<Long> origins, long own, long nowUs) {
        long elapsedUs = nowUs - wantUs;
        if (elapsedUs < WANT_EVERY_US) {
            return;
        }
        wantUs = nowUs;
        double recent = wantedBytes * 1e6 / (double) elapsedUs;
        wantedBytesPerS += (recent - wantedBytesPerS) * (recent > wantedBytesPerS ? 0.3 : 0.05);
        wantedBytes = 0;
        coldBytesPerS += (coldBytes * 1e6 / (double) elapsedUs - coldBytesPerS) * 0.02;
        coldBytes = 0;
        relayedBytesPerS += (relayedBytes * 1e6 / (double) elapsedUs - relayedBytesPerS) * 0.015;
        relayedBytes = 0;
        List<Share> known = shares;
        shares = origins.stream()
                .map(origin -> known.stream()
                        .filter(share -> share.address == origin)
                        .findFirst()
                        .orElseGet(() -> new Share(origin)))
                .toList();
        for (int at = 0; at < origins.size(); at++) {
            link.sendToServer(
                    origins.get(at),
                    link.begin(want)
                            .origin((short) at)
                            .shard(own)
                            .stampUs(nowUs)
                            .bytesPerS((long) (wantedBytesPerS + relayedBytesPerS) / origins.size()));
        }
        total(nowUs);
    }

    /** Picks an origin in proportion to its share, and if it can, one that has not failed the asker. */
    private Lease take(Question ask, long segment, int chunks, double bytes) {
        bucket.take(bytes);
        int chosen = 0;
        double weights = 0;
        for (int at = 0; at < shares.size(); at++) {
            double weight = (double) shares.get(at).bytesPerS * (ask.avoids(~at) ? 1e-6 : 1);
            weights += weight;
            chosen = weight > 0 && random.nextDouble() * weights <= weight ? at : chosen;
        }
        Share share = shares.get(chosen);
        long expiresUs = share.originClockUs + Tuning.discountDrift(ask.nowUs + leaseUs - share.heardUs);
        int span = Chunks.COUNT - Integer.numberOfLeadingZeros(chunks) - Chunks.first(chunks);
        return new Lease(chosen, share.term, nextNumber++, segment, span, expiresUs, leaseUs);
    }

    private void total(long nowUs) {
        long bytesPerS = 0;
        for (Share share : shares) {
            if (nowUs - share.stampUs > SHARE_VALID_US) {
                share.bytesPerS = 0;
            }
            bytesPerS += share.bytesPerS;
        }
        down = bytesPerS == 0 ? 0 : down;
        // Roots all fetch as a segment is published. That burst must not empty the bucket that rescues draw on.
        relaying.setRate((double) bytesPerS * SEEDING_SHARE, nowUs);
        bucket.setRate(
                Math.max((double) bytesPerS * (1 - SEEDING_SHARE), (double) bytesPerS - relayedBytesPerS), nowUs);
    }
}
