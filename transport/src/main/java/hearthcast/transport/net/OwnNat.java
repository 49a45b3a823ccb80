package hearthcast.transport.net;

import hearthcast.protocol.Address;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A home's way out, which explores the routers between it and its public address: how many there are, so that a datagram
 * can open them all and go no further, and whether the last turns datagrams round to its own side. The loop's thread owns it.
 */
public final class OwnNat implements Sender, AutoCloseable {
    private static final int TRIES = 3;
    private static final long TRY_US = 400_000;

    /** Servers' answers come in bunches. */
    private static final long FRESH_US = 5_000_000;

    /** Runs a task on the loop, after a delay. */
    interface Later {
        void after(long delayUs, Runnable task);
    }

    private final Later later;
    private final DatagramSocket socket;
    private final Supplier<List<Long>> own;
    private final LongFunction<RouterCount> counter;
    private final UnsafeBuffer nonce = new UnsafeBuffer(new byte[Long.BYTES]);

    private long seenAs;
    private long staleAtUs;
    private int routers = 1;
    private boolean hairpins;
    private boolean cameBack;
    private boolean closed;
    private @Nullable RouterCount counting;

    public OwnNat(Loop loop, DatagramSocket socket, Supplier<List<Long>> own) {
        this(
                loop::after,
                socket,
                own,
                loop.isEpoll() ? NativeCalls.get()::countRouters : _ -> RouterCount.unanswered());
    }

    OwnNat(Later later, DatagramSocket socket, Supplier<List<Long>> own, LongFunction<RouterCount> counter) {
        this.later = later;
        this.socket = socket;
        this.own = own;
        this.counter = counter;
        nonce.putLong(0, ThreadLocalRandom.current().nextLong());
    }

    @Override
    public void send(long to, DirectBuffer datagram, int length) {
        socket.send(to, datagram, length);
    }

    /** It dies one hop outside. For a neighbour behind the same NAT, that hop would be the neighbour's own router. */
    @Override
    public synchronized void sendNear(long to, DirectBuffer datagram, int length) {
        int inside = routersSoFar();
        socket.sendWithin(Address.sameHost(to, seenAs) ? inside : inside + 1, to, datagram, length);
    }

    @Override
    public synchronized void onSeenAs(long address) {
        boolean isKnown = Address.sameHost(address, seenAs) && Loop.nowUs() < staleAtUs;
        if (closed || isKnown || counting != null || Address.isIpv6(address)) {
            return;
        }
        seenAs = address;
        staleAtUs = Loop.nowUs() + FRESH_US;
        if (own.get().stream().anyMatch(one -> Address.sameHost(one, address))) {
            routers = 1;
            hairpins = false;
        } else {
            counting = counter.apply(address);
            cameBack = false;
            explore(TRIES);
        }
    }

    @Override
    public boolean hairpins() {
        return hairpins;
    }

    @Override
    public synchronized boolean isNested() {
        return routersSoFar() > 1;
    }

    /** What the socket should deliver to. It passes on all datagrams but those that the home has sent to itself. */
    public DatagramSocket.Receiver before(DatagramSocket.Receiver next) {
        return (datagram, length, from) -> {
            if (length != Long.BYTES || datagram.getLong(0) != nonce.getLong(0)) {
                next.onDatagram(datagram, length, from);
            } else if (from == seenAs) {
                // From any other address, a neighbour's router would not let it in.
                cameBack = true;
                hairpins = true;
            }
        };
    }

    /** From any thread. */
    @Override
    public synchronized void close() {
        closed = true;
        endCount();
    }

    private int routersSoFar() {
        return counting == null ? routers : Math.max(routers, counting.routers());
    }

    private void endCount() {
        if (counting != null) {
            counting.close();
            counting = null;
        }
    }

    private synchronized void explore(int triesLeft) {
        if (triesLeft > 0) {
            if (!cameBack) {
                socket.send(seenAs, nonce, Long.BYTES);
            }
            later.after(TRY_US, () -> explore(triesLeft - 1));
        } else if (counting != null) {
            routers = counting.routers();
            hairpins = cameBack;
            endCount();
        }
    }
}
