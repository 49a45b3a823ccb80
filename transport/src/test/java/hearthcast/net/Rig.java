package hearthcast.net;

import static hearthcast.media.TestSegments.VERIFIER;
import static hearthcast.media.TestSegments.ticket;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Assembly;
import hearthcast.core.transfer.Segment;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transfer;
import hearthcast.media.TestSegments;
import hearthcast.media.VerifyingTransport;
import hearthcast.net.seal.HolderEnd;
import hearthcast.net.seal.Proof;
import hearthcast.net.seal.Salts;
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
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** An origin that admits everyone, and a holder, on one loop with real sockets between them. */
final class Rig implements Source, AutoCloseable {
    static final int MAX_CONNECTIONS = 16;
    static final int PATIENCE_S = 20;

    record Fetch(Assembly assembly, Transfer transfer, CompletableFuture<Transfer.End> ended) {
        Transfer.End end() {
            return ended.orTimeout(PATIENCE_S, TimeUnit.SECONDS).join();
        }
    }

    final List<Throwable> failures = new CopyOnWriteArrayList<>();
    final Map<Long, Segment> segments = new ConcurrentHashMap<>();
    final BlockingQueue<Runnable> cutOffs = new LinkedBlockingQueue<>();
    final BlockingQueue<Proof> proofs = new LinkedBlockingQueue<>();
    final Loop loop;
    final Pacer pacer;
    final Endpoint endpoint;
    volatile boolean admits = true;

    Rig(boolean epoll, Function<Loop, Pacer> pacing) {
        loop = new Loop("rig", failures::add, epoll && Epoll.isAvailable());
        pacer = pacing.apply(loop);
        Uploader uploader = new Uploader(loop, this, (key, done) -> done.accept(segments.get(key)), pacer, 1);
        endpoint = Endpoint.bind(loop, Addresses.LOOPBACK, MAX_CONNECTIONS, uploader);
    }

    static Rig atRate(boolean epoll, long bytesPerS) {
        return new Rig(epoll, loop -> new Pacer(loop, new Rate(bytesPerS), 2_000));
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
    public Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        if (!admits) {
            return null;
        }
        cutOffs.add(cutOff);
        return (bytes, proof) -> proofs.add(new Proof(bytes, proof));
    }

    Fetch fetch(long key, int first, int end) {
        return loop.call(() -> {
            Assembly assembly = new VerifyingTransport(new OriginDialer(loop), VERIFIER).assemble(key);
            CompletableFuture<Transfer.End> ended = new CompletableFuture<>();
            Transfer transfer = assembly.fetch(endpoint.address(), ticket(key), first, end, ended::complete);
            return new Fetch(assembly, transfer, ended);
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
        return PacketConnection.frame(new HolderEnd(ticket(key), 0, 32, new Salts()).open());
    }

    @Override
    public void close() {
        endpoint.close();
        loop.close();
        assertThat(failures).isEmpty();
    }
}
