package hearthcast.lab.bench.placement;

import hearthcast.protocol.wire.Outbound;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Takes each grant from its holder's thread to its box's. Those for another host go there in batches. One that is
 * lost, or finds its queue full, is never checked.
 */
final class Handover {
    private static final int QUEUE_BYTES = 1 << 23;
    private static final int GRANT = 1;
    private static final long BATCH_EVERY_US = 50_000;

    private final RegionHomes fleet;
    private final Wire wire;
    private final int thread;
    private final List<RingBuffer> queues;
    private final Shown scratch = new Shown();
    private final MessageHandler reader;

    /** Starts each batch. It names the run, and is negative as no home's id is. */
    private final long mark;

    private final UnsafeBuffer[] batches;
    private final int[] batchBytes;
    private long batchesDueUs;

    /** {@code queues} are this host's, one for each thread. */
    Handover(RegionHomes fleet, Wire wire, int thread, List<RingBuffer> queues, Consumer<Shown> checker) {
        this.fleet = fleet;
        this.wire = wire;
        this.thread = thread;
        this.queues = queues;
        reader = (_, buffer, at, _) -> checker.accept(scratch.read(buffer, at));

        mark = fleet.seed() | Long.MIN_VALUE;
        batches = new UnsafeBuffer[fleet.hosts().size()];
        batchBytes = new int[batches.length];
        Arrays.setAll(batches, _ -> new UnsafeBuffer(new byte[Outbound.MAX_BYTES]));
        Arrays.fill(batchBytes, Long.BYTES);
    }

    static List<RingBuffer> queues(int threads) {
        return Stream.<RingBuffer>generate(() -> new ManyToOneRingBuffer(
                        new UnsafeBuffer(ByteBuffer.allocateDirect(QUEUE_BYTES + RingBufferDescriptor.TRAILER_LENGTH))))
                .limit(threads)
                .toList();
    }

    void show(Shown grant) {
        int host = fleet.laneOf(grant.box) % fleet.hostCount();
        if (host == fleet.host()) {
            enqueue(grant);
            return;
        }

        grant.write(batches[host], batchBytes[host]);
        batchBytes[host] += Shown.BYTES;
        if (batchBytes[host] + Shown.BYTES > Outbound.MAX_BYTES) {
            send(host);
        }
    }

    /** Returns whether the datagram was a batch from another host. */
    boolean onDatagram(DirectBuffer datagram, int length) {
        if (length < Long.BYTES || datagram.getLong(0) != mark) {
            return false;
        }
        for (int at = Long.BYTES; at + Shown.BYTES <= length; at += Shown.BYTES) {
            enqueue(scratch.read(datagram, at));
        }
        return true;
    }

    /** Hands over a batch of this thread's boxes' grants, and returns whether more may be waiting. */
    boolean turn() {
        if (wire.nowUs() >= batchesDueUs) {
            batchesDueUs = wire.nowUs() + BATCH_EVERY_US;
            for (int host = 0; host < batches.length; host++) {
                if (batchBytes[host] > Long.BYTES) {
                    send(host);
                }
            }
        }
        return queues.get(thread).read(reader, PlacementDriver.BATCH) == PlacementDriver.BATCH;
    }

    private void enqueue(Shown grant) {
        RingBuffer queue = queues.get(fleet.laneOf(grant.box) / fleet.hostCount());
        int at = queue.tryClaim(GRANT, Shown.BYTES);
        if (at > 0) {
            grant.write(queue.buffer(), at);

            queue.commit(at);
        }
    }

    /** To the first socket of this thread's counterpart there. */
    private void send(int host) {
        batches[host].putLong(0, mark);
        wire.sockets.send(0, fleet.hosts().get(host) + thread, batches[host], batchBytes[host]);
        batchBytes[host] = Long.BYTES;
    }
}
