package hearthcast.harness.baseline;

import hearthcast.core.Node;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.Track;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Source;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Serves first come, first served, and sheds load at once when its queue is long, so that no byte arrives too late. */
final class PlainOrigin implements Node, Source {
    /** Boxes that seed a live segment may wait longer than players, so that players cannot crowd them out. */
    private static final int SEED_QUEUE_US = 1_000_000;

    private final Surroundings around;
    private final EgressLimiter limiter;
    private long busyUntilUs;

    PlainOrigin(Surroundings around, EgressLimiter limiter) {
        this.around = around;
        this.limiter = limiter;
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        Track track = around.track(ticket.segment());
        long nowUs = around.env().nowUs();
        int longestWaitUs = ticket.holder() == Surroundings.BOX
                ? SEED_QUEUE_US
                : around.tactics().originQueueUs();
        if (track == null || busyUntilUs - nowUs > longestWaitUs) {
            around.counters().increment(BaselineCounter.CENTRAL_BUSY);
            return null;
        }
        long bytes = (long) track.segmentBytes() * (end - first) / Chunks.COUNT;
        busyUntilUs = Math.max(busyUntilUs, nowUs) + bytes * 1_000_000 / Math.max(1, limiter.bytesPerS());
        around.counters().increment(BaselineCounter.CENTRAL_SERVED);
        return (_, _) -> {};
    }

    void onPublished(long segment) {
        for (Region region : around.directory().topology().regions()) {
            region.shards().forEach(tracker -> Message.send(around.env(), tracker, Message.Type.PUBLISHED, segment));
        }
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {}

    @Override
    public void onWake() {}
}
