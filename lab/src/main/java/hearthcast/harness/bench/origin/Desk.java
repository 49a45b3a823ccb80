package hearthcast.harness.bench.origin;

import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.ServerLink;
import hearthcast.net.DatagramSocket;
import hearthcast.net.Loop;
import hearthcast.net.LoopEnv;
import hearthcast.wire.ShareDecoder;
import hearthcast.wire.WantEncoder;
import java.util.concurrent.atomic.AtomicInteger;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;

/** Stands in for the region's shard. It notes what the origin lends, and issues leases regardless. Thread-safe. */
final class Desk implements AutoCloseable {
    private static final long WANT_EVERY_US = 100_000;
    private static final long LEASE_US = 5_000_000;

    private final Loop loop = new Loop("desk");
    private final Keyring keys;
    private final long origin;
    private final DatagramSocket socket;
    private final ServerLink link;
    private final AtomicInteger numbers = new AtomicInteger();
    private final Histogram lent = new Histogram(3);
    private volatile long term;
    private volatile long originAheadUs;
    private volatile boolean lending;

    Desk(Keyring keys, long shard, long origin) {
        this.keys = keys;
        this.origin = origin;
        socket = DatagramSocket.bind(loop, shard);
        link = new ServerLink(new LoopEnv(loop, socket), () -> keys);
        loop.run(() -> {
            socket.receive(this::onDatagram);
            want();
        });
    }

    boolean isLending() {
        return lending;
    }

    /** The median since the last call. */
    double lentBytesPerS() {
        return loop.call(() -> {
            double median = (double) lent.getValueAtPercentile(50);
            lent.reset();
            return median;
        });
    }

    Ticket lease(Mac mac, long home, long segment) {
        int epoch = keys.currentEpoch();
        int number = numbers.getAndIncrement();
        long expiresUs = Loop.nowUs() + originAheadUs + LEASE_US;
        mac.useHomeKey(keys, epoch, HomeId.ORIGIN);
        long seal = mac.seal(term, number, home, segment, expiresUs, Ticket.terms(Chunks.COUNT, epoch), 0);
        return new Ticket(
                HomeId.ORIGIN, term, number, home, segment, expiresUs, Chunks.COUNT, epoch, 0, seal, mac.secret(seal));
    }

    @Override
    public void close() {
        socket.close();
        loop.close();
    }

    private void want() {
        link.sendToServer(
                origin,
                link.begin(new WantEncoder())
                        .origin((short) 0)
                        .shard(socket.address())
                        .stampUs(Loop.nowUs())
                        .bytesPerS(0));
        loop.after(WANT_EVERY_US, this::want);
    }

    private void onDatagram(DirectBuffer datagram, int length, long from) {
        if (link.open(datagram, length, from) && link.inbound().type() == ShareDecoder.TEMPLATE_ID) {
            ShareDecoder share = link.inbound().read(new ShareDecoder());
            term = share.term();
            originAheadUs = share.originClockUs() - Loop.nowUs();
            lent.recordValue(share.bytesPerS());
            lending = share.bytesPerS() > 0;
        }
    }
}
