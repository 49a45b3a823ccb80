package hearthcast.transport.net;

import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.seal.Packet;
import io.netty.channel.Channel;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/** Serves an origin's connections on several loops, and keeps track of how far behind they are. Thread-safe. */
public final class Uploaders {
    final Source source;
    final SegmentStore store;
    final int headDivisor;
    final List<Uploader> uploaders;

    final Pacer pacer;
    final Refusals refusals;
    final FullLine line = new FullLine();
    final LongAdder delivered = new LongAdder();
    final LongAdder lost = new LongAdder();
    private final LongAdder tickets = new LongAdder();
    private final LongAdder turnedAway = new LongAdder();
    private int next;
    private volatile long lineBytesPerS = Capacity.UNLIMITED;

    /**
     * @param source must be thread-safe
     * @param headDivisor 1, unless segments and rates are scaled down: all but content then costs that much less
     */
    public Uploaders(
            List<Loop> loops, Source source, SegmentStore store, Pacer pacer, int maxConnections, int headDivisor) {
        this.source = source;
        this.store = store;
        this.pacer = pacer;
        this.headDivisor = headDivisor;
        refusals = new Refusals(loops.size());
        int each = Math.ceilDiv(maxConnections, loops.size());
        uploaders = loops.stream()
                .map(loop -> new Uploader(new FlowTurns(loop, pacer), this, each))
                .toList();
    }

    /** Keeps telling {@code bytesPerS}, on this loop, the most that the machine and its line can send, which may be no limit. */
    public void watch(Loop loop, LongConsumer bytesPerS) {
        loop.execute(() -> read(loop, new Capacity(), bytesPerS));
    }

    /** The same for the line alone. */
    public long lineBytesPerS() {
        return lineBytesPerS;
    }

    /** Tickets that have come, taken or not. A connection that is closed unread counts as one. */
    public long tickets() {
        return tickets.sum();
    }

    /** Requests turned away because the machine was behind. */
    public long turnedAway() {
        return turnedAway.sum();
    }

    /** Uploads of more than a packet, all of which the home's end acknowledged. */
    public long delivered() {
        return delivered.sum();
    }

    /** Uploads whose connections ended while they were {@link TcpCounts#isStuck}. Only Linux tells. */
    public long lost() {
        return lost.sum();
    }

    boolean isSwamped() {
        return refusals.areSpent(Loop.nowUs());
    }

    /** Only from the listener's thread. */
    void accept(Channel channel) {
        next = (next + 1) % uploaders.size();
        Uploader uploader = uploaders.get(next);
        if (turnsAway(uploader.arrivalsLateUs(), 0)) {
            // Its request could not even be read in time.
            long beganUs = Loop.nowUs();
            tickets.increment();
            channel.unsafe().closeForcibly();
            var _ = refusals.spend(Loop.nowUs() - beganUs, Loop.nowUs());
        } else {
            uploader.handOver(channel);
        }
    }

    /** A forged ticket that claims a high level gains nothing by it, since it is then authenticated. */
    boolean turnsAway(FlowTurns turns, Packet open) {
        tickets.increment();
        long lateUs = Math.max(turns.lateUs(), sharedLateUs());
        return Triage.turnsAway(lateUs, 0) && turnsAway(lateUs, source.level(open.ticket()));
    }

    private boolean turnsAway(long lateUs, int level) {
        boolean away = Triage.turnsAway(lateUs, level);
        if (away) {
            turnedAway.increment();
        }
        return away;
    }

    private long sharedLateUs() {
        return Math.max(pacer.lateUs(), Triage.lateUs(store.backlog()));
    }

    /** The middle loop speaks for all, since one alone may only have lost its core for a moment. */
    private void read(Loop loop, Capacity capacity, LongConsumer bytesPerS) {
        long[] lateUs = uploaders.stream()
                .mapToLong(uploader -> Math.max(uploader.turns.seenLateUs(), uploader.arrivalsLateUs()))
                .sorted()
                .toArray();
        long usualUs = Math.max(lateUs[lateUs.length / 2], sharedLateUs());
        long nowUs = Loop.nowUs();
        long ofMachine = capacity.onReading(nowUs, pacer.writtenBytes(), usualUs, pacer.bytesPerS());
        lineBytesPerS = line.onReading(nowUs);
        bytesPerS.accept(Math.min(ofMachine, lineBytesPerS));
        loop.after(Capacity.EVERY_US, () -> read(loop, capacity, bytesPerS));
    }
}
