package hearthcast.client;

import hearthcast.core.viewer.Refusal;
import hearthcast.transport.net.Loop;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntConsumer;

/**
 * Finds out within a second that a waiting fetch has no scheduler. A slow or refused fetch proves nothing, and neither do
 * unanswered asks, which a shard sheds in a storm. So the home greets shards, and only complete silence counts.
 */
final class SchedulerWatch {
    /** Most fetches have ended, or heard from a shard, by the first step, and cost no greeting. */
    private static final long STEP_US = 200_000;

    /** With the first step, they leave a fifth of the second for the rest of the request. */
    private static final int ROUNDS = 3;

    /**
     * Greetings in each round. An overloaded shard answers the first, so only a silent one gets many. A line that loses half
     * of its datagrams each way loses all of these once in 170,000 times.
     */
    private static final int[] GREETINGS = {2, 8, 32};

    /** How often a long fetch wants a new sign of life. */
    private static final long AGAIN_US = 3_000_000;

    /** For so long after a silence, a fetch gets only its first step, unless a shard is heard. Longer than a segment. */
    private static final long VERDICT_LASTS_US = 15_000_000;

    private final Loop loop;
    private final IntConsumer greet;
    private volatile long heardUs = Loop.nowUs();

    // The loop's own.
    private long silentUs = heardUs;
    private final long[] greetedUs = new long[ROUNDS];

    /** {@code greet} runs on the loop, and sends so many greetings, to one shard after another. */
    SchedulerWatch(Loop loop, IntConsumer greet) {
        this.loop = loop;
        this.greet = greet;
        Arrays.fill(greetedUs, heardUs - STEP_US);
    }

    void onHeard() {
        heardUs = Loop.nowUs();
    }

    long silenceUs() {
        return Loop.nowUs() - heardUs;
    }

    /** The fetch's outcome, unless {@link CutOffException} comes first. From any thread. */
    <T> CompletableFuture<T> watch(CompletableFuture<T> fetch) {
        long askedUs = Loop.nowUs();
        CompletableFuture<T> outcome = new CompletableFuture<>();
        var _ = fetch.whenComplete((value, failure) -> {
            if (failure == null) {
                outcome.complete(value);
            } else if (failure instanceof RefusedException refused && refused.reason() == Refusal.NO_SCHEDULER) {
                // The core may give up before the greetings have told.
                loop.execute(
                        () -> loop.at(askedUs + (ROUNDS + 2) * STEP_US, () -> outcome.completeExceptionally(failure)));
            } else {
                outcome.completeExceptionally(failure);
            }
        });
        var _ = outcome.whenComplete((_, _) -> fetch.cancel(false));
        loop.execute(() -> loop.after(STEP_US, () -> look(outcome, askedUs, 0)));
        return outcome;
    }

    /** Each step is timed from the last, so that a pause of this process is not taken for silence. */
    private void look(CompletableFuture<?> outcome, long sinceUs, int round) {
        long nowUs = Loop.nowUs();
        if (outcome.isDone()) {
            return;
        }
        if (heardUs > sinceUs) {
            loop.after(AGAIN_US, () -> look(outcome, nowUs, 0));
            return;
        }
        if (round < ROUNDS && nowUs - greetedUs[round] >= STEP_US / 2) {
            greetedUs[round] = nowUs;
            greet.accept(GREETINGS[round]);
        }
        if (round == ROUNDS || (silentUs > heardUs && nowUs - silentUs < VERDICT_LASTS_US)) {
            silentUs = nowUs;
            outcome.completeExceptionally(new CutOffException());
        } else {
            loop.after(STEP_US, () -> look(outcome, sinceUs, round + 1));
        }
    }
}
