package hearthcast.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.core.viewer.Refusal;
import hearthcast.transport.net.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class SchedulerWatchTest {
    @AutoClose
    final Loop loop = new Loop("watch");

    private final AtomicInteger greetings = new AtomicInteger();
    private final SchedulerWatch watch = new SchedulerWatch(loop, this::greet);
    private volatile int answersFrom = Integer.MAX_VALUE;
    private volatile BooleanSupplier isAnswered = () -> false;

    @Test
    void aShardThatShedsAsksAndLosesTwoGreetingsIsStillThere() {
        answersFrom = 3;
        CompletableFuture<String> fetch = new CompletableFuture<>();
        CompletableFuture<String> outcome = watch.watch(fetch);
        fetch.completeExceptionally(new RefusedException(Refusal.NO_SCHEDULER, 0));

        assertThatThrownBy(() -> outcome.get(1, TimeUnit.MINUTES)).hasCauseInstanceOf(RefusedException.class);
        assertThat(greetings).hasValue(3);
    }

    @Test
    void silenceCutsTheFirstFetchOffAfterThreeGreetingsAndTheNextAfterOneUntilAShardIsHeard() {
        assertCutOffAfter(3);
        assertCutOffAfter(1);
        watch.onHeard();
        assertCutOffAfter(3);
    }

    @Test
    void aLineThatLosesFortyGreetingsInARowIsNotCutOff() {
        AtomicInteger sent = new AtomicInteger();
        CompletableFuture<String> fetch = new CompletableFuture<>();
        isAnswered = () -> sent.incrementAndGet() > 40 && fetch.complete("played");

        assertThat(loop.call(() -> watch.watch(fetch))).succeedsWithin(1, TimeUnit.MINUTES);
    }

    private void assertCutOffAfter(int rounds) {
        greetings.set(0);
        assertThatThrownBy(() ->
                        loop.call(() -> watch.watch(new CompletableFuture<>())).get(1, TimeUnit.MINUTES))
                .hasCauseInstanceOf(CutOffException.class);
        assertThat(greetings).hasValue(rounds);
    }

    private void greet(int count) {
        if (greetings.incrementAndGet() >= answersFrom
                || IntStream.range(0, count).anyMatch(_ -> isAnswered.getAsBoolean())) {
            watch.onHeard();
        }
    }
}
