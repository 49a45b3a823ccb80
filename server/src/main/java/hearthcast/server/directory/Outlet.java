package hearthcast.server.directory;

import hearthcast.client.admin.Metrics;
import hearthcast.client.directory.CapSplit;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.Handler;
import hearthcast.protocol.TokenBucket;
import hearthcast.transport.net.KernelClock;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Keeps what a server answers homes' calls to its directory within its share of the cap, in every second. Replies wait in lanes that
 * each get a part of the share, so that no kind of request starves another. One that would wait too long is refused:
 * what is sent then arrives before its caller gives up, however many ask. Thread-safe.
 */
final class Outlet {
    /** Of a second's share, this much may go at once and the rest is the steady rate. */
    private static final double BURST_SHARE = 0.2;

    /** A home waits 4 s for a reply, and within that its HTTP client asks a second time if it is hung up on. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(1_200);

    /** A home that is refused has other servers to try, so it is not kept waiting to hear that. */
    private static final Duration LONGEST_REFUSAL_WAIT = Duration.ofMillis(200);

    /** The most that a reply's status line and headers come to. */
    private static final int HEADER_BYTES = 160;

    /** Beside each packet's data go the headers of IPv6, TCP with timestamps, and TLS. */
    private static final int PACKET_HEADER_BYTES = 40 + 32 + 38;

    /** With all the other lanes busy, this still leaves more than half the share to what a player waits for. */
    private static final int PRESSING_WEIGHT = 14;

    /** Datagrams do the work of the other lanes at a fraction of the cost, so they count for as much as all of those. */
    private static final int DATAGRAM_WEIGHT = 7;

    private static final int DATAGRAMS_RESERVE_BYTES = 8_000;
    private static final int PACKET_BYTES = 1_400;
    private static final int MOST_PIECE_BYTES = 64 << 10;

    interface Answer {
        AdminReply make() throws IOException;
    }

    enum Lane {
        /** Something at a home is waiting for the answer, such as a player. */
        PRESSING,
        POLL,
        /** A poll of a home whose last one failed, which a stream of newcomers must not keep out. */
        POLL_AGAIN,
        PAGE,
        PAGE_AGAIN,
        /** A new home, which must not wait behind those that can play while they catch up. */
        FIRST,
        /** The answer to what a home has told. */
        REPORT,
        REFUSAL
    }

    /** A reply that waits for its next piece. One that is being written is in no queue, so a stalled reader holds nobody up. */
    private record Waiter(long number, long leftBytes, Condition turn) {}

    private static final class Queue {
        final PriorityQueue<Waiter> waiters = new PriorityQueue<>(Comparator.comparingLong(Waiter::number));
        long waitingBytes;

        /** The lane with the least goes next. One that was idle gets no credit for that. */
        long servedBytes;
    }

    private final LongSupplier clockUs;
    private final LongConsumer meter;
    private final ReentrantLock lock = new ReentrantLock();
    private final Map<Lane, Queue> queues = new EnumMap<>(Lane.class);
    private final TokenBucket bucket;
    private final AtomicLong admitted = new AtomicLong();
    private final LongAdder sentBytes = new LongAdder();
    private final LongAdder refused = new LongAdder();
    private final LongAdder byHttp = new LongAdder();
    private final LongAdder byDatagram = new LongAdder();

    /** Before a server has a directory, it only has refusals to send. */
    private volatile long shareBytesPerS = CapSplit.LEAST_OF_CONTROL_REPLICA;

    private long lastServedBytes;
    private long datagramsServedBytes;
    private int waiting;

    /** {@code meter} is told of all bytes before they are sent, by one thread at a time. */
    Outlet(LongConsumer meter) {
        this(KernelClock::unslewedUs, meter);
    }

    /** Bytes count as sent at the clock's last reading before {@code meter} is told of them. */
    Outlet(LongSupplier clockUs, LongConsumer meter) {
        this.clockUs = clockUs;
        bucket = new TokenBucket(clockUs.getAsLong());
        this.meter = meter;
        for (Lane lane : Lane.values()) {
            queues.put(lane, new Queue());
        }
    }

    void setShare(long bytesPerS) {
        lock.lock();
        try {
            fill();
            shareBytesPerS = bytesPerS;
            wakeNext();
        } finally {
            lock.unlock();
        }
    }

    /** How long a reply of this size takes of the share. */
    long costMs(int bodyBytes) {
        return (long) (1e3 * (double) wireBytes(bodyBytes, true) / rate());
    }

    void reportTo(Metrics metrics) {
        metrics.counter(
                "directory_egress_bytes", "Bytes of the directory sent to homes, with headers.", sentBytes::sum);
        metrics.gauge(
                "directory_cap_bytes_per_second", "This server's share of the cap.", () -> (double) shareBytesPerS);
        metrics.counter("directory_refused", "Homes' requests turned away for want of that share.", refused::sum);
        String help = "Replies to homes' calls to the directory, refusals included.";
        metrics.counter("directory_replies", help, byHttp::sum, "carrier", "http");
        metrics.counter("directory_replies", help, byDatagram::sum, "carrier", "datagram");
    }

    long repliesByHttp() {
        return byHttp.sum();
    }

    /**
     * Pays for so much of a datagram, if there is room now and datagrams have not had more than their part. A home that gets no answer
     * asks by HTTP, which costs far more, so replies that wait there must not shut datagrams out. Never blocks for long.
     */
    boolean payNow(int bytes, boolean isFirst) {
        lock.lock();
        try {
            fill();
            datagramsServedBytes = waiting > 0 ? Math.max(datagramsServedBytes, lastServedBytes) : lastServedBytes;
            if (bucket.bytes() < bytes || datagramsServedBytes - lastServedBytes > burst() / DATAGRAM_WEIGHT) {
                return false;
            }
            datagramsServedBytes += Math.ceilDiv(bytes, DATAGRAM_WEIGHT);
            charge(bytes);
            byDatagram.add(isFirst ? 1 : 0);
            return true;
        } finally {
            lock.unlock();
        }
    }

    /** For bytes that the kernel has sent again. Replies wait until they are made up for. */
    void onResent(long bytes) {
        lock.lock();
        try {
            fill();
            charge(bytes);
        } finally {
            lock.unlock();
        }
    }

    private void charge(long bytes) {
        bucket.charge(bytes);
        sentBytes.add(bytes);
        meter.accept(bytes);
    }

    /** Blocks until the reply may begin, and returns it paced. If that would take too long, it returns a refusal. */
    AdminReply pace(Lane lane, Answer answer) {
        try {
            if (isFull(lane)) {
                throw overdue(lane);
            }
            AdminReply reply = answer.make();
            byte[] body = bytesOf(reply);
            long number = admitted.getAndIncrement();
            return paced(reply, lane, number, body, pay(lane, number, body.length, true));
        } catch (IOException e) {
            return lane == Lane.REFUSAL ? AdminReply.HANG_UP : refuse(e);
        }
    }

    /** For a handler that acts on what it is told. The reply's place is paid for first, so a caller that is refused has had no effect. */
    Handler paceBefore(Handler handler) {
        return request -> {
            long number = admitted.getAndIncrement();
            try {
                if (isFull(Lane.REPORT)) {
                    throw overdue(Lane.REPORT);
                }
                var _ = pay(Lane.REPORT, number, 0, true);
            } catch (IOException e) {
                return refuse(e);
            }
            AdminReply reply = handler.handle(request);
            return paced(reply, Lane.REPORT, number, bytesOf(reply), 0);
        };
    }

    private AdminReply refuse(IOException why) {
        return pace(Lane.REFUSAL, () -> AdminReply.error(503, String.valueOf(why.getMessage())));
    }

    private static byte[] bytesOf(AdminReply reply) throws IOException {
        ByteArrayOutputStream whole = new ByteArrayOutputStream();
        reply.body().writeTo(whole);
        return whole.toByteArray();
    }

    private AdminReply paced(AdminReply reply, Lane lane, long number, byte[] body, int paid) {
        return new AdminReply(
                reply.status(), reply.contentType(), body.length, out -> write(lane, number, body, paid, out));
    }

    private IOException overdue(Lane lane) {
        refused.add(lane == Lane.REFUSAL ? 0 : 1);
        return new IOException("the directory's share of the cap is used up");
    }

    private void write(Lane lane, long number, byte[] body, int paid, OutputStream out) throws IOException {
        out.write(body, 0, paid);
        for (int at = paid; at < body.length; ) {
            out.flush();
            int piece = pay(lane, number, body.length - at, false);
            out.write(body, at, piece);
            at += piece;
        }
    }

    private static long longestWaitNs(Lane lane) {
        return (lane == Lane.REFUSAL ? LONGEST_REFUSAL_WAIT : LONGEST_WAIT).toNanos();
    }

    /** Whether any reply waits for room. */
    boolean isBusy() {
        lock.lock();
        try {
            return waiting > 0;
        } finally {
            lock.unlock();
        }
    }

    /** A forecast, which spares most of those who will be refused the wait. */
    private boolean isFull(Lane lane) {
        lock.lock();
        try {
            long busyLanes = queues.values().stream()
                    .filter(queue -> !queue.waiters.isEmpty())
                    .count();
            return (double) (queue(lane).waitingBytes * busyLanes) / rate() > (double) longestWaitNs(lane) / 1e9;
        } finally {
            lock.unlock();
        }
    }

    /** Waits for the turn of the next piece, and returns how much of the body it holds. The one whose turn it is keeps the time. */
    private int pay(Lane lane, long number, int leftBytes, boolean isFirst) throws IOException {
        long untilNs = System.nanoTime() + longestWaitNs(lane);
        Queue queue = queue(lane);
        Waiter me = new Waiter(number, wireBytes(leftBytes, isFirst), lock.newCondition());
        lock.lock();
        try {
            queue.servedBytes = Math.max(queue.servedBytes, lastServedBytes);
            queue.waiters.add(me);
            waiting++;
            queue.waitingBytes += me.leftBytes;
            while (true) {
                fill();
                int piece = Math.min(leftBytes, mostPiece(isFirst));
                long cost = wireBytes(piece, isFirst);
                // A datagram cannot wait, so some is left for the next.
                long needed = cost + Math.max(0, Math.min(DATAGRAMS_RESERVE_BYTES, (burst() - cost) / 2));
                if (!me.equals(next())) {
                    wakeNext();
                    long leftNs = isFirst ? untilNs - System.nanoTime() : Long.MAX_VALUE;
                    if (leftNs <= 0) {
                        throw overdue(lane);
                    }
                    var _ = me.turn.awaitNanos(leftNs);
                } else if (bucket.bytes() < needed) {
                    var _ = me.turn.awaitNanos((long) (1e9 * (double) (needed - bucket.bytes()) / rate()));
                } else {
                    lastServedBytes = queue.servedBytes;
                    queue.servedBytes += lane == Lane.PRESSING ? cost / PRESSING_WEIGHT : cost;
                    charge(cost);
                    byHttp.add(isFirst ? 1 : 0);
                    return piece;
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        } finally {
            queue.waiters.remove(me);
            waiting--;
            queue.waitingBytes -= me.leftBytes;
            wakeNext();
            lock.unlock();
        }
    }

    private @Nullable Waiter next() {
        return queues.values().stream()
                .filter(queue -> !queue.waiters.isEmpty())
                .min(Comparator.comparingLong(queue -> queue.servedBytes))
                .map(queue -> queue.waiters.peek())
                .orElse(null);
    }

    private void wakeNext() {
        Waiter next = next();
        if (next != null) {
            next.turn.signal();
        }
    }

    /** The most that fits the burst with its headers. */
    private int mostPiece(boolean isFirst) {
        long room = burst() - wireBytes(0, isFirst);
        return Math.clamp(room * PACKET_BYTES / (PACKET_BYTES + PACKET_HEADER_BYTES), 1, MOST_PIECE_BYTES);
    }

    private static long wireBytes(long bodyBytes, boolean isFirst) {
        long packets = bodyBytes / PACKET_BYTES + (isFirst ? 2 : 1);
        return bodyBytes + (isFirst ? HEADER_BYTES : 0) + packets * PACKET_HEADER_BYTES;
    }

    private void fill() {
        bucket.fill(rate(), (double) burst(), clockUs.getAsLong());
    }

    /** The least shares give more to the burst, so that a reply's headers fit it. */
    private long burst() {
        return Math.max((long) ((double) shareBytesPerS * BURST_SHARE), wireBytes(1, true));
    }

    private double rate() {
        return (double) (shareBytesPerS - burst());
    }

    private Queue queue(Lane lane) {
        return queues.computeIfAbsent(lane, _ -> new Queue());
    }
}
