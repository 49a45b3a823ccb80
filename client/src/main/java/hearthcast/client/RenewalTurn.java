package hearthcast.client;

import hearthcast.protocol.Backoff;
import java.time.Duration;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * When a home asks control for a key or a pass. It waits for its own moment in the time that it can spare, and from then on backs off
 * until it has what it needs. One thread owns it.
 */
final class RenewalTurn {
    private static final long FIRST_BACKOFF_MS = 2_000;
    private static final long MAX_BACKOFF_MS = 600_000;

    /** One that has only just started has nothing to lose, and goes at once. */
    private static final long JUST_STARTED_MS = 10_000;

    /** Nothing waits for a new pass, and over this time 14 million homes make 650 calls a second. */
    private static final Duration PASSES_OVER = Duration.ofHours(6);

    enum KeyState {
        CURRENT,
        OUTDATED,
        RETIRED
    }

    /** How things are now. A try that failed says nothing about one after any of these has changed. */
    record Circumstances(KeyState key, Duration changeOver, boolean hasPass, boolean isInTouch, boolean isRevoked) {
        /** Null if nothing is needed. */
        private @Nullable Duration spareTime() {
            return switch (key) {
                case CURRENT -> hasPass ? null : PASSES_OVER;
                case OUTDATED -> changeOver;
                case RETIRED -> Duration.ZERO;
            };
        }
    }

    private final RandomGenerator random;
    private final Backoff backoff = new Backoff(FIRST_BACKOFF_MS, MAX_BACKOFF_MS, 2);
    private @Nullable Circumstances before;
    private long noticedMs;
    private double share;
    private long retryMs;

    RenewalTurn(RandomGenerator random) {
        this.random = random;
    }

    /** Whether to ask now. Call about once a second, with the time since the home's start. */
    boolean take(Circumstances now, long nowMs) {
        if (before == null || before.spareTime() == null || before.key != now.key) {
            noticedMs = nowMs;
            share = nowMs < JUST_STARTED_MS ? 0 : random.nextDouble();
        }
        if (!now.equals(before)) {
            backoff.reset();
            retryMs = nowMs;
        }
        before = now;
        Duration spare = now.spareTime();
        if (spare == null || nowMs < Math.max(retryMs, noticedMs + (long) (share * (double) spare.toMillis()))) {
            return false;
        }
        retryMs = nowMs + backoff.next(random);
        return true;
    }
}
