package hearthcast.core.reach;

import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Measures the queue on the home's own line by greeting two servers, whose word does not depend on any peer. A server may be
 * slow itself, so the lesser delay counts, and nothing does until both have answered.
 */
final class QueueProbe {
    private static final long UNKNOWN = Long.MAX_VALUE;

    private long leastUs = UNKNOWN;
    private long lastLeastUs = UNKNOWN;
    private @Nullable LongConsumer asker;
    private long askedUs;
    private long firstServer;
    private long firstUs;

    /** The caller then greets two servers. An earlier question is dropped. */
    void begin(LongConsumer queueUs, long nowUs) {
        asker = queueUs;
        askedUs = nowUs;
        firstServer = 0;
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
        long tookUs = nowUs - greetedUs;
        leastUs = Math.min(leastUs, tookUs);
        if (asker == null || greetedUs < askedUs || server == firstServer) {
            return;
        }
        if (firstServer == 0) {
            firstServer = server;
            firstUs = tookUs;
        } else {
            LongConsumer answered = asker;
            asker = null;
            answered.accept(Math.min(firstUs, tookUs) - Math.min(leastUs, lastLeastUs));
        }
    }
}
