package hearthcast.server.scheduler;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.Listing;
import hearthcast.protocol.wire.Sizes;
import java.time.Duration;
import java.time.Instant;
import java.util.function.LongSupplier;

/**
 * The grants that a scheduler may have given before it started. Shards keep grants only in memory, so nothing can end those before
 * their time, and {@code revoke} waits them out.
 */
public final class ForgottenGrants {
    /** A gauge. */
    static final String SECONDS_LEFT = "scheduler_forgotten_grants_seconds";

    private static final Duration LIFE = Duration.ofNanos(1_000L * (Sizes.GRANT_START_US + Sizes.GRANT_LIFE_US));

    private final LongSupplier clockNs;
    private volatile long untilNs;

    ForgottenGrants(LongSupplier clockNs) {
        this.clockNs = clockNs;
        untilNs = clockNs.getAsLong() + LIFE.toNanos();
    }

    /** How long the last of a scheduler's may still be good. One of 0.6.0 says only when it started, by its calendar. */
    public static Duration leftAt(ServerStatus scheduler, Instant now) {
        double leftS = scheduler.has(SECONDS_LEFT)
                ? scheduler.sum(SECONDS_LEFT)
                : scheduler.sum("start_time_seconds") + (double) (LIFE.toSeconds() - now.getEpochSecond());
        return Duration.ofSeconds(Math.clamp((long) Math.ceil(leftS), 0, LIFE.toSeconds()));
    }

    /** With control's directory, before the first shard starts. A cluster that has never had a title has given no grant. */
    void onStart(Listing current) {
        if (current.pagesByNumber().keySet().stream().allMatch(number -> number < 0)
                && current.settings().gaps().isEmpty()) {
            untilNs = clockNs.getAsLong();
        }
    }

    double secondsLeft() {
        return (double) Math.max(0, untilNs - clockNs.getAsLong()) / 1e9;
    }
}
