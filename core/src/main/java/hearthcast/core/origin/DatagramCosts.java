package hearthcast.core.origin;

import static hearthcast.protocol.wire.ServerLink.HEADER_BYTES;

import hearthcast.protocol.TokenBucket;
import java.util.function.LongConsumer;

/**
 * What an origin's datagrams take of its share of the cap. They are charged ahead of content, so that viewers cannot starve
 * them, and only up to an allowance, so that they cannot starve viewers. One thread owns an instance.
 */
public final class DatagramCosts {
    /** Of the share, for greetings and again for what goes to shards. */
    private static final double RATE_SHARE = 0.1;

    /** Both bursts together are what the {@link EgressLimiter} leaves unused. */
    private static final double BURST_SHARE = 0.0025;

    /** Homes must learn their addresses under any cap, even 0, to serve each other. This is a few greetings a second. */
    private static final int LEAST_BYTES_PER_S = 500;

    /** A refused bid's packets take 230 bytes, and all of them may take a twentieth of the share. */
    private static final double SHARE_BYTES_PER_BID = 20 * 230;

    /** Beyond a fifth of a core's worth, six for each lowest rung that the share carries keep it full. */
    private static final double AMPLE_BIDS_PER_S = 4_000;

    private static final double AMPLE_SHARE_BYTES_PER_BID = 32_000;
    private static final int LEAST_BIDS_PER_S = 40;

    private final EgressLimiter limiter;
    private final LongConsumer charge;
    private final int divisor;
    private final TokenBucket toHomes;
    private final TokenBucket toShards;

    /**
     * Starts with no credit.
     *
     * @param charge debits the limiter
     * @param divisor 1, unless segments and rates are scaled down: a datagram then costs that much less
     */
    public DatagramCosts(EgressLimiter limiter, LongConsumer charge, int divisor, long nowUs) {
        this.limiter = limiter;
        this.charge = charge;
        this.divisor = divisor;
        toHomes = new TokenBucket(nowUs);
        toShards = new TokenBucket(nowUs);
    }

    /** How many bids it can afford to turn away. Shards give turns for no more. */
    int bidsPerS(long ableBytesPerS) {
        double share = (double) limiter.wholeBytesPerS() * divisor;
        double ample = Math.max(
                AMPLE_BIDS_PER_S, Math.min(share, (double) ableBytesPerS * divisor) / AMPLE_SHARE_BYTES_PER_BID);
        return (int) Math.clamp(share / SHARE_BYTES_PER_BID, LEAST_BIDS_PER_S, ample);
    }

    /** Whether these datagrams may go to a home. One that gets no answer asks again. */
    boolean admitToHome(int datagrams, int bytesEach, long nowUs) {
        return pay(toHomes, datagrams * (bytesEach + HEADER_BYTES), nowUs);
    }

    /** Placement depends on it, so it goes even past the allowance. No home gets it, so the promise holds then too. */
    void onSentToShard(int bytes, long nowUs) {
        var _ = pay(toShards, bytes + HEADER_BYTES, nowUs);
    }

    /** The allowance may go one datagram into debt, since the burst of a small share is less than that. */
    private boolean pay(TokenBucket allowance, int bytes, long nowUs) {
        double share = (double) limiter.wholeBytesPerS() * divisor;
        allowance.fill(Math.max(LEAST_BYTES_PER_S, share * RATE_SHARE), Math.max(1, share * BURST_SHARE), nowUs);
        if (allowance.bytes() == 0) {
            return false;
        }
        allowance.charge(bytes);
        // A share below the least rate could never pay the debt off.
        if (share > 2 * LEAST_BYTES_PER_S) {
            charge.accept(Math.ceilDiv(bytes, divisor));
        }
        return true;
    }
}
