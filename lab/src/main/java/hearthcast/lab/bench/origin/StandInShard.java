package hearthcast.lab.bench.origin;

import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.auth.Plea;
import hearthcast.protocol.auth.Rank;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.message.PollEncoder;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.wire.ServerLink;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.LoopEnv;
import java.util.concurrent.atomic.AtomicLong;
import org.HdrHistogram.Histogram;
import org.agrona.DirectBuffer;

/** Stands in for the region's shard. It notes what the origin says it can send, and makes tickets regardless. Thread-safe. */
final class StandInShard implements AutoCloseable {
    private static final long WANT_EVERY_US = 100_000;
    private static final long LEASE_US = 5_000_000;

    private final Loop loop = new Loop("desk");
    private final Keyring keys;
    private final long origin;
    private final DatagramSocket socket;
    private final ServerLink link;
    private final AtomicLong passes = new AtomicLong();
    private final Histogram lent = new Histogram(3);
    private volatile boolean lending;

    StandInShard(Keyring keys, long shard, long origin) {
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
        long expiresUs = System.currentTimeMillis() * 1_000 + LEASE_US;
        // A pass of its own for each, since the threads that make tickets keep no order.
        Pass pass = new Pass(home, epoch, Pass.VIEWER, expiresUs + passes.getAndIncrement() % LEASE_US);
        mac.useHomeKey(keys, epoch, HomeId.ORIGIN);
        return pass.ticket(1, segment, Chunks.COUNT)
                .signed(new Plea(1, Rank.RESCUE, 0, false), mac.use(mac.passKey(pass)), 0);
    }

    @Override
    public void close() {
        socket.close();
        loop.close();
    }

    private void want() {
        link.sendToServer(
                origin,
                link.begin(new PollEncoder())
                        .origin((short) 0)
                        .shard(socket.address())
                        .placementBytesPerS(0)
                        .reserves((short) 1)
                        .stampUs(Loop.nowUs()));
        loop.after(WANT_EVERY_US, this::want);
    }

    private void onDatagram(DirectBuffer datagram, int length, long from) {
        if (link.open(datagram, length, from) && link.inbound().type() == CapacityDecoder.TEMPLATE_ID) {
            CapacityDecoder share = link.inbound().read(new CapacityDecoder());
            lent.recordValue(share.bytesPerS());
            lending = share.bytesPerS() > 0;
        }
    }
}
