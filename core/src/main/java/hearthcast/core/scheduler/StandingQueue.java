package hearthcast.core.scheduler;

import hearthcast.protocol.Scatter;
import hearthcast.protocol.message.AskDecoder;
import hearthcast.protocol.wire.Inbound;
import org.agrona.DirectBuffer;

/**
 * Tells a queue that stands from one that passes, as CoDel does. A viewer repeats an ask that is a few milliseconds
 * overdue, so behind a standing queue most answers would come too late or twice. The shard then answers only fresh asks.
 *
 * <p>Behind a queue that would pass, those repeats double the work, and so made it stand in any shard that was over half busy. So
 * a repeat that has crossed the late answer to its first ask gets no answer of its own. See journal/standing-queues.md.
 */
final class StandingQueue {
    /** A queue stands if it is this long for a whole interval. It has gone once the socket is empty. */
    private static final long STANDING_MS = 10;

    private static final long INTERVAL_US = 100_000;
    private static final long FRESH_MS = 5;

    /** A round trip to a home. With none allowed for, the queue settled where repeats just follow their answers. */
    private static final long CROSSING_US = 20_000;

    /** About what a shard can answer while a queue grows old enough to stand. */
    private static final int REMEMBERED = 1 << 12;

    /** Of asks that were answered late: what each was for, and when. */
    private final long[] needs = new long[REMEMBERED];

    private final long[] answeredUs = new long[REMEMBERED];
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

    /** Whether an answer to the same need may have been on its way when this ask was sent. If not, it is taken to get one now. */
    boolean hasCrossedItsAnswer(Question ask) {
        if (waitedMs <= FRESH_MS) {
            return false;
        }
        long need = Scatter.mix(Scatter.mix(ask.forCopy ? ~ask.home : ask.home) + ask.segment) + ask.chunks;
        need = Scatter.mix(need) + 2L * ask.avoided + (ask.crowd ? 1 : 0);
        int at = (int) need & (REMEMBERED - 1);
        if (needs[at] == need && ask.nowUs - answeredUs[at] < waitedMs * 1_000 + CROSSING_US) {
            return true;
        }
        needs[at] = need;
        answeredUs[at] = ask.nowUs;
        return false;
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
