package hearthcast.core.scheduler;

import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.wire.Inbound;
import org.agrona.DirectBuffer;

/**
 * Tells a queue that stands from one that passes, as CoDel does. A viewer repeats an ask that is a few milliseconds
 * overdue, so behind a standing queue most answers would come too late or twice. The shard then answers only fresh asks.
 */
final class StandingQueue {
    /** A queue stands if it is this long for a whole interval. It has gone once the socket is empty. */
    private static final long STANDING_MS = 10;

    private static final long INTERVAL_US = 100_000;
    private static final long FRESH_MS = 5;

    private final Inbound inbound = new Inbound();
    private final AskDecoder ask = new AskDecoder();
    private long longSinceUs = Long.MAX_VALUE;
    private boolean overloaded;
    private boolean empty;
    private long waitedMs;

    /** The datagrams that come next have waited this long. */
    void onBatch(long waited, long nowUs) {
        waitedMs = waited;
        empty = waited == 0;
        longSinceUs = waited <= STANDING_MS ? Long.MAX_VALUE : Math.min(longSinceUs, nowUs - waited * 1_000);
        overloaded = waited > 0 && (overloaded || nowUs - INTERVAL_US > longSinceUs);
    }

    /** Whether the socket is known to have no queue. Not every kind of socket can tell. */
    boolean isEmpty() {
        return empty;
    }

    boolean isShedding() {
        return overloaded && waitedMs > FRESH_MS;
    }

    /** Whether this is an ask to drop unread. Urgent ones are spared while dropping the others keeps the queue short, unless no answer could leave. */
    boolean sheds(DirectBuffer datagram, int length, boolean isBackedUp) {
        return (isBackedUp || isShedding())
                && inbound.frame(datagram, length)
                && inbound.type() == AskDecoder.TEMPLATE_ID
                && (isBackedUp
                        || waitedMs > STANDING_MS
                        || !inbound.hasBlock(Question.LEAST_BLOCK_BYTES)
                        || !inbound.read(ask, Question.LEAST_BLOCK_BYTES)
                                .flags()
                                .urgent());
    }
}
