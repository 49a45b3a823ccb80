package hearthcast.transport.net;

import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.ticket;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.EgressLimiter;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transfer;
import hearthcast.transport.media.Backlog;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.TestSegments;
import hearthcast.transport.media.VerifyingTransport;
import hearthcast.transport.seal.HolderEnd;
import io.netty.channel.epoll.Epoll;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** An origin that admits everyone, and a holder, with real sockets between them. */
final class OriginRig implements Source, SegmentStore, AutoCloseable {
    static final int MAX_CONNECTIONS = 16;
    static final int PATIENCE_S = 20;

    /** The core itself knows that there is no such segment. */
    static final long UNPUBLISHED = 404;

    /** The core gives this segment's tickets a rescue's level, and all others the lowest. */
    static final long URGENT = 911;

    record Fetch(Assembly assembly, Transfer transfer, CompletableFuture<Transfer.End> ended) {
        Transfer.End end() {
            return ended.orTimeout(PATIENCE_S, TimeUnit.SECONDS).join();
        }
    }

    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final Map<Long, Segment> segments = new ConcurrentHashMap<>();
    final BlockingQueue<Runnable> cutOffs = new LinkedBlockingQueue<>();
    final BlockingQueue<Ticket> ended = new LinkedBlockingQueue<>();
    final Loop loop;
    final List<Loop> senders;
    final Uploaders uploaders;
    final Endpoint endpoint;
    final OriginDialer dialer;
    volatile boolean admits = true;
    volatile int damagedChunk = Integer.MAX_VALUE;
    volatile Backlog backlog = Backlog.NONE;

    OriginRig(boolean epoll, int senders, int maxConnections, long capBytesPerS, LongConsumer meter) {
        Supplier<Loop> loops = () -> new Loop("rig", failures::add, epoll && Epoll.isAvailable());
        loop = loops.get();
        this.senders = Stream.generate(loops).limit(senders).toList();
        Pacer pacer = new Pacer(loop, new EgressLimiter(capBytesPerS, Loop.nowUs()), meter);
        uploaders = new Uploaders(this.senders, this, this, pacer, maxConnections, 1);
        endpoint = Endpoint.bind(loop, Addresses.LOOPBACK);
        endpoint.serve(uploaders);
        dialer = new OriginDialer(loop, new Semaphore(maxConnections));
    }

    static OriginRig atRate(boolean epoll, long bytesPerS) {
        return new OriginRig(epoll, 1, MAX_CONNECTIONS, bytesPerS, _ -> {});
    }

    static <T> T next(BlockingQueue<T> queue) throws InterruptedException {
        T next = queue.poll(PATIENCE_S, TimeUnit.SECONDS);
        assertThat(next).isNotNull();
        return next;
    }

    @Override
    public Secret secret(Ticket presented) {
        return TestSegments.secret(presented);
    }

    @Override
    public int level(Ticket presented) {
        return presented.segment() == URGENT ? 7 : 0;
    }

    @Override
    public Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        if (!admits) {
            return null;
        } else if (ticket.segment() == UNPUBLISHED) {
            return Upload.MISSING;
        }
        cutOffs.add(cutOff);
        return _ -> ended.add(ticket);
    }

    @Override
    public void read(long key, Consumer<Segment> done) {
        done.accept(segments.get(key));
    }

    @Override
    public Reader reader(long key, int first, int end) {
        Reader sound = SegmentStore.super.reader(key, first, Math.min(end, damagedChunk));
        AtomicBoolean begun = new AtomicBoolean();
        return done -> {
            if (begun.getAndSet(true)) {
                done.accept(null);
            } else {
                sound.next(done);
            }
        };
    }

    @Override
    public Backlog backlog() {
        return backlog;
    }

    Fetch fetch(long key, int first, int end) {
        return fetch(dialer, key, first, end);
    }

    Fetch fetch(Dialer through, long key, int first, int end) {
        return loop.call(() -> {
            Assembly assembly = new VerifyingTransport(through, VERIFIER).assemble(key);
            CompletableFuture<Transfer.End> over = new CompletableFuture<>();
            Transfer transfer = assembly.fetch(endpoint.address(), ticket(key), first, end, over::complete);
            return new Fetch(assembly, transfer, over);
        });
    }

    /** A plain connection, whose small window fills as soon as it stops reading. */
    Socket connect() throws IOException {
        Socket socket = new Socket();
        socket.setReceiveBufferSize(4_096);
        socket.setSoTimeout(PATIENCE_S * 1_000);
        socket.connect(Addresses.toSocket(endpoint.address()));
        return socket;
    }

    static byte[] request(long key) {
        return PacketConnection.frame(new HolderEnd(ticket(key), 0, 32).open());
    }

    @Override
    public void close() {
        endpoint.close();
        senders.forEach(Loop::close);
        loop.close();
        assertThat(failures).isEmpty();
    }
}
