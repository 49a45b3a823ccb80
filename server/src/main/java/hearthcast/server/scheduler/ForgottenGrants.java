package hearthcast.server.scheduler;

import hearthcast.client.admin.ServerStatus;
import hearthcast.client.directory.Listing;
import hearthcast.protocol.wire.Sizes;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * The grants that a scheduler may have given before it started, and those of schedulers that have left. Shards keep grants only in
 * memory, so nothing can end those before their time, and {@code revoke} waits them out.
 */
public final class ForgottenGrants {
    /** A gauge. */
    static final String SECONDS_LEFT = "scheduler_forgotten_grants_seconds";

    private static final Duration LIFE = Duration.ofNanos(1_000L * (Sizes.GRANT_START_US + Sizes.GRANT_LIFE_US));

    private final LongSupplier clockNs;
    private volatile long untilNs;
    private Set<String> givers = Set.of();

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

    /** With control's directory, before the first shard starts. */
    synchronized void onStart(Listing current) {
        if (hasNeverHadATitle(current)) {
            untilNs = clockNs.getAsLong();
        }
    }

    /** With every directory. A scheduler that was removed counts until it has confirmed that, or the operator says that it is off. */
    synchronized void follow(Listing current) {
        Set<String> now = new HashSet<>(current.settings().leavingSchedulers());
        current.settings().spec().regions().stream()
                .flatMap(region -> region.schedulers().stream())
                .forEach(scheduler -> now.add(scheduler.hostAndPort()));
        if (!now.containsAll(givers) && !hasNeverHadATitle(current)) {
            untilNs = clockNs.getAsLong() + LIFE.toNanos();
        }
        givers = now;
    }

    /** No grant has then been given. */
    private static boolean hasNeverHadATitle(Listing current) {
        return current.pagesByNumber().keySet().stream().allMatch(number -> number < 0)
                && current.settings().gaps().isEmpty();
    }

    double secondsLeft() {
        return (double) Math.max(0, untilNs - clockNs.getAsLong()) / 1e9;
    }
}
