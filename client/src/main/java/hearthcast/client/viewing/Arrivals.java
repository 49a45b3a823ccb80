package hearthcast.client.viewing;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.transport.media.Dialer;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;

/** How many bytes of each title have come into a home, and for how long some were on their way. Thread-safe. */
public final class Arrivals {
    /** Those that a household plays, and those that its box is copying. */
    private static final int MOST_TITLES = 64;

    /** Both only grow, while the title is remembered. */
    public record Reading(long bytes, long busyMs) {}

    private static final class Flow {
        long bytes;
        long busyMs;
        long untilMs = Long.MIN_VALUE;
    }

    private final LongSupplier clockMs;
    private final SequencedMap<Integer, Flow> flows = new LinkedHashMap<>();

    Arrivals(LongSupplier clockMs) {
        this.clockMs = clockMs;
    }

    public synchronized Reading of(int title) {
        Flow flow = flows.get(title);
        return flow == null ? new Reading(0, 0) : new Reading(flow.bytes, flow.busyMs);
    }

    /** A call counts as busy from its dial until its latest bytes. So one that is turned away does not. */
    public Dialer watching(Dialer dialer) {
        return (address, ticket, first, end, receiver) -> {
            Flow flow = flowOf(SegmentKey.title(ticket.segment()));
            long dialledMs = clockMs.getAsLong();
            return dialer.dial(address, ticket, first, end, new Dialer.Receiver() {
                @Override
                public void onBytes(ByteBuffer body) {
                    count(flow, body.remaining(), dialledMs);
                    receiver.onBytes(body);
                }

                @Override
                public void onTurnedAway(boolean missing) {
                    receiver.onTurnedAway(missing);
                }

                @Override
                public void onBroken() {
                    receiver.onBroken();
                }
            });
        };
    }

    private synchronized Flow flowOf(int title) {
        Flow flow = flows.computeIfAbsent(title, _ -> new Flow());
        flows.putLast(title, flow);
        if (flows.size() > MOST_TITLES) {
            flows.pollFirstEntry();
        }
        return flow;
    }

    private synchronized void count(Flow flow, int bytes, long dialledMs) {
        long nowMs = clockMs.getAsLong();
        flow.bytes += bytes;
        flow.busyMs += nowMs - Math.max(dialledMs, flow.untilMs);
        flow.untilMs = nowMs;
    }
}
