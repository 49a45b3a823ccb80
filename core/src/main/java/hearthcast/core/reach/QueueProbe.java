package hearthcast.core.reach;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the queue on the home's own line by greeting servers, whose word does not depend on any peer. A shard may be slow
 * itself, so an origin has to bear out a queue, and the lesser delay counts. Origins are few, and are spared every other question.
 */
final class QueueProbe {
    private static final long UNKNOWN = Long.MAX_VALUE;

    /** A shorter queue harms no household. */
    private static final long WORTH_CONFIRMING_US = 30_000;

    private final LongConsumer greet;
    private long leastUs = UNKNOWN;
    private long lastLeastUs = UNKNOWN;
    private @Nullable LongConsumer asker;
    private long askedUs;
    private long awaited;
    private long witness;
    private long queueUs;

    QueueProbe(LongConsumer greet) {
        this.greet = greet;
    }

    /** An earlier question is dropped. */
    void begin(long shard, long origin, LongConsumer answered, long nowUs) {
        asker = answered;
        witness = origin;
        queueUs = UNKNOWN;
        ask(shard, nowUs);
    }

    /** The least round trip is that of this period and the last, so that a longer way to the servers is accepted in the end. */
    void beginPeriod() {
        lastLeastUs = leastUs;
        leastUs = UNKNOWN;
    }

    void onMoved() {
        leastUs = UNKNOWN;
        lastLeastUs = UNKNOWN;
    }

    void onWelcome(long server, long greetedUs, long nowUs) {
        if (greetedUs > nowUs) {
            return;
        }
        leastUs = Math.min(leastUs, nowUs - greetedUs);
        if (asker == null || greetedUs < askedUs || server != awaited) {
            return;
        }
        queueUs = Math.min(queueUs, nowUs - greetedUs - Math.min(leastUs, lastLeastUs));
        if (server != witness && queueUs > WORTH_CONFIRMING_US) {
            ask(witness, nowUs);
        } else {
            LongConsumer answered = asker;
            asker = null;
            answered.accept(queueUs);
        }
    }

    private void ask(long server, long nowUs) {
        awaited = server;
        askedUs = nowUs;
        greet.accept(server);
    }
}
