package hearthcast.client;

import hearthcast.core.viewer.Refusal;
import hearthcast.transport.net.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * Finds out within a second that a waiting fetch has no scheduler. A slow or refused fetch proves nothing, and neither do
 * unanswered asks, which a shard sheds in a storm. So the home greets shards, and only complete silence counts.
 */
final class SchedulerWatch {
    /** Most fetches have ended, or heard from a shard, by the first step, and cost no greeting. */
    private static final long STEP_US = 200_000;

    /** With the first step, they leave a fifth of the second for the rest of the request. */
    private static final int ROUNDS = 3;

    /** How often a long fetch wants a new sign of life. */
    private static final long AGAIN_US = 3_000_000;

    /** For so long after a silence, a fetch gets only its first step, unless a shard is heard. Longer than a segment. */
    private static final long VERDICT_LASTS_US = 15_000_000;

    private final Loop loop;
    private final Runnable greet;
    private volatile long heardUs = Loop.nowUs();

    // The loop's own.
    private long silentUs = heardUs;
    private long greetedUs = heardUs - STEP_US;

    /** {@code greet} runs on the loop, and tries other shards each time. */
    SchedulerWatch(Loop loop, Runnable greet) {
        this.loop = loop;
        this.greet = greet;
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
        if (round < ROUNDS && nowUs - greetedUs >= STEP_US / 2) {
            greetedUs = nowUs;
            greet.run();
        }
        if (round == ROUNDS || (silentUs > heardUs && nowUs - silentUs < VERDICT_LASTS_US)) {
            silentUs = nowUs;
            outcome.completeExceptionally(new CutOffException());
        } else {
            loop.after(STEP_US, () -> look(outcome, sinceUs, round + 1));
        }
    }
}
