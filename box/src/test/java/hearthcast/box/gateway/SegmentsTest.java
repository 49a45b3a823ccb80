package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.Fetched;
import hearthcast.client.RefusedException;
import hearthcast.client.SegmentFetcher;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Title;
import hearthcast.core.viewer.Refusal;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SegmentsTest implements SegmentFetcher {
    private static final long REFUSED = 1;
    private static final long SOUND = 2;
    private static final long PICTURE = 3;
    private static final Duration ATTEMPT = Duration.ofSeconds(4);

    private final Segments segments = new Segments(this);
    private final CompletableFuture<Fetched> sound = new CompletableFuture<>();
    private final CountDownLatch soundAsked = new CountDownLatch(1);
    private final Memory.Share room = new Memory(1).tryTake("", 1);
    private final List<Duration> deadlines = new CopyOnWriteArrayList<>();
    private volatile long pictureAskedNs;

    @Test
    void inAShortageAFetchGivesWayToAnEarlierOneButNotForLong() throws Exception {
        assertThatThrownBy(() -> segments.fetch(REFUSED, ATTEMPT, ATTEMPT, false, room))
                .isInstanceOf(Unavailable.class);
        try (var player = Executors.newSingleThreadExecutor()) {
            var earlier = player.submit(() -> segments.fetch(SOUND, ATTEMPT, Duration.ofMinutes(1), false, room));
            soundAsked.await();
            long startNs = System.nanoTime();
            segments.fetch(PICTURE, ATTEMPT, Patience.LONGEST_SILENCE, false, room);
            sound.complete(new Fetched(SOUND, new byte[1], Fetched.From.CENTRAL));

            assertThat(pictureAskedNs - startNs).isGreaterThanOrEqualTo(TimeUnit.SECONDS.toNanos(1));
            assertThat(earlier.get().segment()).isEqualTo(SOUND);
        }
    }

    @Test
    void aTrialDoesNotOutlastItsRequestEvenInAShortage() {
        segments.onShortage();
        assertThatThrownBy(() -> segments.tryOnce(REFUSED, ATTEMPT, room, () -> {}))
                .isInstanceOf(Unavailable.class);
        assertThat(deadlines).containsExactly(ATTEMPT);
    }

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        deadlines.add(deadline);
        if (segment == REFUSED) {
            return CompletableFuture.failedFuture(new RefusedException(Refusal.NO_CAPACITY, 60_000));
        }
        if (segment == SOUND) {
            soundAsked.countDown();
            return sound;
        }
        pictureAskedNs = System.nanoTime();
        return CompletableFuture.completedFuture(new Fetched(segment, new byte[1], Fetched.From.CENTRAL));
    }

    @Override
    public CompletableFuture<Integer> liveEdge(int rendition) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Title findTitle(String name) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Catalog catalog() {
        throw new UnsupportedOperationException();
    }
}
