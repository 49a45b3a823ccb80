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
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SegmentsTest implements SegmentFetcher {
    private static final long REFUSED = 1;
    private static final long STUCK = 2;
    private static final long AT_HAND = 3;
    private static final long UNPUBLISHED = 4;
    private static final Duration ATTEMPT = Duration.ofSeconds(4);

    private long nowNs;
    private final Segments segments = new Segments(this, () -> nowNs);
    private final Memory.Share room = new Memory(1).tryTake("", 1);
    private final List<Long> abandoned = new CopyOnWriteArrayList<>();
    private final List<Duration> deadlines = new CopyOnWriteArrayList<>();

    @Test
    @Tag("real-time")
    void inAShortageAFetchIsNotHeldUpByOneThatIsStuck() throws Exception {
        segments.onShortage();
        assertThatThrownBy(() -> fetch(STUCK, Duration.ofMillis(300))).isInstanceOf(Unavailable.class);

        long startNs = System.nanoTime();
        assertThat(fetch(AT_HAND, Patience.LONGEST_SILENCE).segment()).isEqualTo(AT_HAND);
        assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isLessThan(Duration.ofSeconds(1));
    }

    @Test
    @Timeout(60)
    void aLackOfRelaysIsAnOverloadOnlyOnceAFetchIsLate() throws Exception {
        segments.onFewRelays();
        assertThat(segments.isOverloaded()).isFalse();

        Patience patience = new Patience();
        assertThatThrownBy(() -> segments.fetch(
                        STUCK, Duration.ofMillis(1), patience, false, room, Thread.currentThread()::interrupt))
                .isInstanceOf(InterruptedException.class);
        while (!segments.isOverloaded()) {
            Thread.sleep(1);
        }
    }

    @Test
    void aFetchIsAbandonedOnlyOnceEveryPlayerHasHungUp() {
        Runnable secondComesAndGoes = () -> {
            hangUpOn(STUCK, () -> {});
            assertThat(abandoned).isEmpty();
        };
        hangUpOn(STUCK, secondComesAndGoes);
        assertThat(abandoned).containsExactly(STUCK);

        hangUpOn(STUCK, () -> {});
        assertThat(deadlines).as("it is fetched anew").hasSize(2);
    }

    @Test
    void aFetchOutlastsItsRequestOnlyUntilItsPlayerHasMovedOn() throws Exception {
        Patience brief = new Patience().within(Duration.ofSeconds(1));
        segments.onShortage();
        assertThatThrownBy(() -> segments.fetch(STUCK, ATTEMPT, brief, false, room, () -> {}))
                .isInstanceOf(Unavailable.class);
        fetch(AT_HAND, ATTEMPT);
        assertThat(abandoned).as("the player may be on its way back").isEmpty();

        nowNs += Duration.ofSeconds(3).toNanos();
        fetch(AT_HAND, ATTEMPT);
        assertThat(abandoned).containsExactly(STUCK);
    }

    private void hangUpOn(long segment, Runnable meanwhile) {
        assertThatThrownBy(() -> segments.fetch(segment, ATTEMPT, new Patience(), false, room, () -> {
                    meanwhile.run();
                    Thread.currentThread().interrupt();
                }))
                .isInstanceOf(InterruptedException.class);
    }

    @Override
    public void abandon(long segment) {
        abandoned.add(segment);
    }

    @Test
    void aTitleThatHasGoneIsNotAskedForAgain() {
        assertThatThrownBy(() -> fetch(UNPUBLISHED, Patience.LONGEST_SILENCE)).isInstanceOf(Unavailable.class);
        assertThat(deadlines).hasSize(1);
    }

    @Test
    void aTrialDoesNotOutlastItsRequestEvenInAShortage() {
        segments.onShortage();
        assertThatThrownBy(() -> segments.tryOnce(REFUSED, new Patience().within(ATTEMPT), false, room, () -> {}))
                .isInstanceOf(Unavailable.class);
        assertThat(deadlines).singleElement().matches(deadline -> deadline.compareTo(ATTEMPT) <= 0);
    }

    @Test
    @Tag("real-time")
    void aRequestEndsInTimeAlthoughEveryTimerIsLate() throws Exception {
        CompletableFuture<Void> starved = new CompletableFuture<>() {
            @Override
            public Void get(long time, TimeUnit unit) throws InterruptedException, TimeoutException {
                Thread.sleep(unit.toMillis(time) + 600);
                throw new TimeoutException();
            }
        };
        Patience patience = new Patience().within(ATTEMPT);

        assertThat(patience.outlasts(starved)).isFalse();
        // The answer then has to wait for one more thread.
        assertThat(Duration.ofNanos(System.nanoTime() - patience.startNs()).plusMillis(600))
                .isLessThan(ATTEMPT);
    }

    @Test
    void aRequestThatWaitedForItsThreadHasThatMuchLessTimeAndAWiderMargin() {
        long arrivedNs = System.nanoTime() - Duration.ofSeconds(2).toNanos();

        assertThat(new Patience(arrivedNs, Duration.ZERO, Patience.LONGEST_SILENCE).remaining())
                .isLessThan(Duration.ofSeconds(3));
    }

    private Fetched fetch(long segment, Duration most) throws Unavailable, InterruptedException {
        return segments.fetch(segment, ATTEMPT, new Patience().within(most), false, room, () -> {});
    }

    @Override
    public CompletableFuture<Fetched> fetch(long segment, Duration deadline, boolean startup, boolean mayDowngrade) {
        deadlines.add(deadline);
        if (segment == REFUSED) {
            return CompletableFuture.failedFuture(new RefusedException(Refusal.NO_CAPACITY, 60_000));
        } else if (segment == UNPUBLISHED) {
            return CompletableFuture.failedFuture(new RefusedException(Refusal.UNKNOWN_TITLE, 100));
        }
        return segment == STUCK
                ? new CompletableFuture<>()
                : CompletableFuture.completedFuture(new Fetched(segment, new byte[1], Fetched.From.CENTRAL));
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
        return Catalog.of(List.of());
    }
}
