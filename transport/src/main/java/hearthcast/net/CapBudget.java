package hearthcast.net;

import hearthcast.core.origin.EgressLimiter;

/** The origin's cap, as its pacer draws on it. */
public record CapBudget(EgressLimiter limiter) implements Budget {
    @Override
    public long take(long wanted, long nowUs) {
        return limiter.take(wanted, nowUs);
    }

    @Override
    public long bytesPerS() {
        return limiter.bytesPerS();
    }

    @Override
    public long burstBytes() {
        return limiter.burstBytes();
    }
}
