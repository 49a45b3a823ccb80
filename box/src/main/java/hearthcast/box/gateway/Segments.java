package hearthcast.box.gateway;

import hearthcast.client.CutOffException;
import hearthcast.client.Fetched;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.viewer.Refusal;
import java.time.Duration;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/**
 * Exactly the segment that was asked for, fetched once however many requests want it, and remembered for a little
 * while, since players probe and ask in ranges. Thread-safe; calls block.
 */
final class Segments {
    private static final int CACHE_BYTES = 4 << 20;
    private static final int CACHE_SEGMENTS = 256;
    private static final Duration CACHE_TIME = Duration.ofSeconds(30);
    private static final Duration LEAST_ATTEMPT = Duration.ofSeconds(1);
    private static final Duration LONG_ATTEMPT = Duration.ofSeconds(20);
    private static final Duration GRACE = Duration.ofMillis(200);
    /** An origin that has just restarted turns tickets away for less than this, just as if it lacked the segment. */
    private static final Duration SECOND_OPINION = Duration.ofSeconds(1);

    private static final Duration LEAST_PAUSE = Duration.ofMillis(100);
    private static final Duration SHORTAGE_LASTS = Duration.ofSeconds(30);
    private static final Duration MOST_GIVING_WAY = Duration.ofSeconds(1);

    private record Kept(byte[] content, long atNs) {}

    private final SegmentFetcher fetcher;
    private final LinkedHashMap<Long, Kept> recent = new LinkedHashMap<>(16, 0.75f, true);
    private final Map<Long, CompletableFuture<Fetched>> underway = new HashMap<>();
    private long recentBytes;
    private volatile long shortUntilNs = System.nanoTime();

    /** Why fetches fail now, for a request whose own is still trying when its time is up. */
    private volatile @Nullable RefusedException lastRefusal;

    Segments(SegmentFetcher fetcher) {
        this.fetcher = fetcher;
    }

    /**
     * Asks again after a refusal for as long as the player can wait: many players skip a segment that fails. In a
     * shortage the fetch outlasts the player's request, and its next try joins it: a refusal would throw away the chunks
     * that scarce capacity had already carried.
     *
     * @param attempt the deadline of each request
     * @param patience the time for all of them
     * @param room stays taken until a fetch that this call began has ended
     */
    Fetched fetch(long segment, Duration attempt, Duration patience, boolean startup, Memory.Share room)
            throws Unavailable, InterruptedException {
        return fetch(segment, attempt, patience, startup, room, () -> {});
    }

    /** @param requested runs as soon as the viewer has each request */
    Fetched fetch(
            long segment, Duration attempt, Duration patience, boolean startup, Memory.Share room, Runnable requested)
            throws Unavailable, InterruptedException {
        long startNs = System.nanoTime();
        if (isShortage()) {
            giveWay(segment, Collections.min(List.of(MOST_GIVING_WAY, patience.dividedBy(4))));
        }
        Duration left = patience.minusNanos(System.nanoTime() - startNs);
        boolean wasLacking = false;
        while (true) {
            Duration deadline = isShortage() ? LONG_ATTEMPT : Collections.min(List.of(left, attempt));
            try {
                CompletableFuture<Fetched> begun = room.keepFor(start(segment, deadline, startup));
                requested.run();
                // A fetch that another request began may run on after this one's time is up.
                Fetched fetched = await(
                        begun, patience.minusNanos(System.nanoTime() - startNs).plus(GRACE));
                if (System.nanoTime() - startNs > attempt.toNanos()) {
                    onShortage();
                }
                return fetched;
            } catch (TimeoutException _) {
                RefusedException last = lastRefusal;
                throw isShortage()
                        ? Unavailable.of(last != null ? last : new RefusedException(Refusal.TOO_SLOW, 0))
                        : Patience.exhausted();
            } catch (RefusedException refused) {
                lastRefusal = refused;
                if (refused.reason() == Refusal.NO_CAPACITY || refused.reason() == Refusal.TOO_SLOW) {
                    onShortage();
                }
                boolean lacking = refused.reason() == Refusal.UNAVAILABLE && !isShortage();
                Duration pause = lacking
                        ? SECOND_OPINION
                        : Duration.ofMillis(Math.max(LEAST_PAUSE.toMillis(), refused.retryAfterMs()));
                left = patience.minusNanos(System.nanoTime() - startNs).minus(pause);
                if (left.compareTo(LEAST_ATTEMPT) < 0 || (lacking && wasLacking)) {
                    throw Unavailable.of(refused);
                }
                wasLacking = lacking;
                Thread.sleep(pause);
            }
        }
    }

    /** One attempt, which ends with the request, for a player that will then turn to another rung. */
    Fetched tryOnce(long segment, Duration time, Memory.Share room, Runnable requested)
            throws Unavailable, InterruptedException {
        try {
            CompletableFuture<Fetched> begun = room.keepFor(start(segment, time, false));
            requested.run();
            return await(begun, time.plus(GRACE));
        } catch (TimeoutException _) {
            throw Patience.exhausted();
        } catch (RefusedException refused) {
            throw Unavailable.of(refused);
        }
    }

    /**
     * Lets earlier fetches finish first. The origin sends one transfer at a time when its cap is tight, so a player that
     * asks for picture after picture would otherwise starve its own sound.
     */
    private void giveWay(long segment, Duration most) throws InterruptedException {
        CompletableFuture<Void> earlier;
        synchronized (this) {
            if (recent.containsKey(segment) || underway.containsKey(segment)) {
                return;
            }
            earlier = CompletableFuture.allOf(underway.values().toArray(CompletableFuture<?>[]::new));
        }
        try {
            earlier.get(most.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException | TimeoutException _) {
            // How they end is their own requests' concern.
        }
    }

    boolean isShortage() {
        return System.nanoTime() - shortUntilNs < 0;
    }

    void onShortage() {
        shortUntilNs = System.nanoTime() + SHORTAGE_LASTS.toNanos();
    }

    private static <T> T await(CompletableFuture<T> result, Duration most)
            throws InterruptedException, TimeoutException {
        try {
            return result.get(most.toNanos(), TimeUnit.NANOSECONDS);
        } catch (ExecutionException _) {
            return await(result);
        }
    }

    /** The result, or the {@link RefusedException} or {@link CutOffException} itself. */
    static <T> T await(CompletableFuture<T> result) throws InterruptedException {
        try {
            return result.get();
        } catch (ExecutionException e) {
            throw switch (e.getCause()) {
                case RefusedException refused -> refused;
                case CutOffException cutOff -> cutOff;
                case null, default -> new IllegalStateException(e);
            };
        }
    }

    private synchronized CompletableFuture<Fetched> start(long segment, Duration deadline, boolean startup) {
        Kept kept = recent.get(segment);
        if (kept != null && System.nanoTime() - kept.atNs < CACHE_TIME.toNanos()) {
            return CompletableFuture.completedFuture(new Fetched(segment, kept.content, Fetched.From.CACHE));
        }
        underway.values().removeIf(CompletableFuture::isDone);
        return underway.computeIfAbsent(
                segment, _ -> fetcher.fetch(segment, deadline, startup, false).thenApply(got -> keep(segment, got)));
    }

    private synchronized Fetched keep(long segment, Fetched fetched) {
        if (fetched.segment() != segment) {
            throw new IllegalStateException("the viewer changed track although it was told not to");
        }
        lastRefusal = null;
        Kept stale = recent.put(segment, new Kept(fetched.content(), System.nanoTime()));
        recentBytes += fetched.content().length - (stale == null ? 0 : stale.content.length);
        while (recent.size() > 1 && (recentBytes > CACHE_BYTES || recent.size() > CACHE_SEGMENTS)) {
            recentBytes -= recent.pollFirstEntry().getValue().content.length;
        }
        return fetched;
    }
}
