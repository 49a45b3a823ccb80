package hearthcast.box.gateway;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The time that one request has for everything that must happen before its answer starts. A player that would come to
 * harm by a 503 is then sent round again by a redirect, so that it waits longer without meeting a longer silence.
 */
final class Patience {
    /** With room to spare under the 8 s of silence after which ExoPlayer gives up. */
    static final Duration LONGEST_SILENCE = Duration.ofSeconds(7);

    private static final Duration LEAST_USEFUL = Duration.ofMillis(100);
    private static final Duration LEAST_ROUND = Duration.ofSeconds(1);

    private final long startNs = System.nanoTime();
    private final Duration waited;
    private final Duration inAll;

    Patience() {
        this(Duration.ZERO, LONGEST_SILENCE);
    }

    /** @param waited in the rounds before this one */
    Patience(Duration waited, Duration inAll) {
        this.waited = waited;
        this.inAll = inAll;
    }

    long startNs() {
        return startNs;
    }

    Duration left() throws Unavailable {
        Duration left = round().minusNanos(System.nanoTime() - startNs);
        if (left.compareTo(LEAST_USEFUL) < 0) {
            throw exhausted();
        }
        return left;
    }

    Duration atMost(Duration most) throws Unavailable {
        return Collections.min(List.of(left(), most));
    }

    /** Sees this round out, if another is to follow. Returns the time waited in all of them, or null if none follows. */
    @Nullable
    Duration awaitNextRound() throws InterruptedException {
        if (inAll.minus(waited).minus(round()).compareTo(LEAST_ROUND) < 0) {
            return null;
        }
        Thread.sleep(round().minusNanos(System.nanoTime() - startNs));
        return waited.plus(round());
    }

    static Unavailable exhausted() {
        return new Unavailable("it did not arrive in time", 0);
    }

    private Duration round() {
        return Collections.min(List.of(LONGEST_SILENCE, Collections.max(List.of(LEAST_ROUND, inAll.minus(waited)))));
    }
}
