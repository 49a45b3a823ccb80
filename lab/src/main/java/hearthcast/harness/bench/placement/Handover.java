package hearthcast.harness.bench.placement;

import hearthcast.core.wire.Outbound;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.MessageHandler;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.concurrent.ringbuffer.ManyToOneRingBuffer;
import org.agrona.concurrent.ringbuffer.RingBuffer;
import org.agrona.concurrent.ringbuffer.RingBufferDescriptor;

/**
 * Takes each lease from its viewer's thread to its box's, with the time when it reached the box's host. Leases for
 * another host go there in batches. One that is lost, or finds its queue full, is never checked and expires unused.
 */
final class Handover {
    private static final int QUEUE_BYTES = 1 << 23;
    private static final int LEASE = 1;
    private static final long BATCH_EVERY_US = 50_000;

    private final Fleet fleet;
    private final Wire wire;
    private final int thread;
    private final List<RingBuffer> queues;
    private final MessageHandler reader;
    private final Boxes boxes;
    private final Lease scratch = new Lease();
    private final Lease[] arrived = new Lease[2 * Driver.BATCH];
    private int count;

    /** Starts each batch. It names the run, and is negative as no home's id is. */
    private final long mark;

    private final UnsafeBuffer[] batches;
    private final int[] batchBytes;
    private long batchesDueUs;

    /** {@code queues} are this host's, one for each thread. */
    Handover(Fleet fleet, Wire wire, int thread, List<RingBuffer> queues, Boxes boxes) {
        this.fleet = fleet;
        this.wire = wire;
        this.thread = thread;
        this.queues = queues;
        this.boxes = boxes;
        Arrays.setAll(arrived, _ -> new Lease());
        reader = (_, buffer, at, _) -> arrived[count++].read(buffer, at).shownUs = buffer.getLong(at + Lease.BYTES);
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

    /** Call before a scheduler can hear that the lease is given up, so that its box sees it before the next. */
    void show(Lease lease) {
        int host = fleet.laneOf(lease.box) % fleet.hostCount();
        if (host == fleet.host()) {
            enqueue(lease);
            return;
        }
        if (lease.use == Lease.Use.HOLD) {
            lease.use = Lease.Use.PAST;
        }
        lease.write(batches[host], batchBytes[host]);
        batchBytes[host] += Lease.BYTES;
        if (batchBytes[host] + Lease.BYTES > Outbound.MAX_BYTES) {
            send(host);
        }
    }

    /** Returns whether the datagram was a batch from another host. */
    boolean onDatagram(DirectBuffer datagram, int length) {
        if (length < Long.BYTES || datagram.getLong(0) != mark) {
            return false;
        }
        for (int at = Long.BYTES; at + Lease.BYTES <= length; at += Lease.BYTES) {
            enqueue(scratch.read(datagram, at));
        }
        return true;
    }

    /** Shows this thread's boxes a batch of leases, and returns whether more may be waiting. */
    boolean turn() {
        if (wire.nowUs() >= batchesDueUs) {
            batchesDueUs = wire.nowUs() + BATCH_EVERY_US;
            for (int host = 0; host < batches.length; host++) {
                if (batchBytes[host] > Long.BYTES) {
                    send(host);
                }
            }
        }
        count = 0;
        queues.get(thread).read(reader, arrived.length);
        boxes.onLeases(arrived, count);
        return count == arrived.length;
    }

    private void enqueue(Lease lease) {
        RingBuffer queue = queues.get(fleet.laneOf(lease.box) / fleet.hostCount());
        int at = queue.tryClaim(LEASE, Lease.BYTES + Long.BYTES);
        if (at > 0) {
            lease.write(queue.buffer(), at);
            queue.buffer().putLong(at + Lease.BYTES, wire.nowUs());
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
