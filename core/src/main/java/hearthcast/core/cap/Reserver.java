package hearthcast.core.cap;

import hearthcast.protocol.Batch;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.message.CapacityDecoder;
import hearthcast.protocol.message.ReserveEncoder;
import hearthcast.protocol.message.ReservedDecoder;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.ServerLink;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * Stands between a sender's core and its host. It renews the {@link Quota} with the origins, and every datagram for a home must
 * fit that. One that does not waits for the next grant, so that a burst costs a round trip and loses nothing. If waiting goes on,
 * the core is told to shed work. One thread owns an instance, and several may share a quota.
 *
 * @param <N> the core
 */
public final class Reserver<N extends Node> implements Node {
    /** While bytes wait, it looks for room this often. */
    public static final long RETRY_US = 5_000;

    /** The quota's whole second has turned over by then, and the home has asked again. */
    private static final long LONGEST_WAIT_US = 1_100_000;

    /** Several requests have gone out by then, so the origins are silent or have no more. */
    private static final long PATIENCE_US = 250_000;

    /** At most 80 MB. */
    private static final int MOST_WAITING = 1 << 16;

    private record Waiting(long address, DirectBuffer datagram, boolean isAside, long sinceUs) {}

    private final Env host;
    private final Quota quota;
    private final Supplier<Quota.Standing> standing;
    private final ServerLink link;
    private final Queue<Waiting> queue = new ArrayDeque<>();
    private final N core;
    private long coreWakesUs;

    public Reserver(
            Env host,
            Supplier<Keyring> keys,
            Quota quota,
            Supplier<Quota.Standing> standing,
            Function<Env, N> makeCore) {
        this.host = host;
        this.quota = quota;
        this.standing = standing;
        link = new ServerLink(host, keys);
        core = makeCore.apply(new Limited());
    }

    public N core() {
        return core;
    }

    @Override
    public void expect(Batch batch) {
        core.expect(batch);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        if (Inbound.claimedHome(datagram, length) == HomeId.SERVER && link.open(datagram, length, from)) {
            Inbound inbound = link.inbound();
            if (inbound.type() == ReservedDecoder.TEMPLATE_ID) {
                onReserved(inbound.read(new ReservedDecoder()));
                return;
            } else if (inbound.type() == CapacityDecoder.TEMPLATE_ID
                    && !inbound.hasBlock(CapacityDecoder.BLOCK_LENGTH)) {
                onEarlierOrigin(inbound.read(new CapacityDecoder(), CapacityDecoder.reservesEncodingOffset()));
            }
        }
        core.onDatagram(datagram, length, from);
    }

    @Override
    public void onWake() {
        renew();
        flush();
        if (host.nowUs() >= coreWakesUs) {
            coreWakesUs = Times.NEVER;
            core.onWake();
        }
        host.wakeAt(Math.min(coreWakesUs, host.nowUs() + (queue.isEmpty() ? Quota.TICK_US : RETRY_US)));
    }

    private void renew() {
        for (Quota.Request request : quota.poll(standing.get())) {
            link.sendToServer(
                    request.origin(),
                    link.begin(new ReserveEncoder())
                            .sender(request.sender())
                            .run(request.run())
                            .origin(request.origin())
                            .stampUs(request.stampUs())
                            .token(request.token())
                            .lentBytesPerS(request.lent())
                            .wantedBytesPerS(request.wanted())
                            .heldBytesPerS(request.held()));
        }
    }

    private void onReserved(ReservedDecoder told) {
        quota.onGrant(new Quota.Grant(
                told.run(),
                told.origin(),
                told.stampUs(),
                told.lentBytesPerS(),
                told.token(),
                told.grantedBytesPerS(),
                told.partBytesPerS(),
                told.borrows() != 0));
    }

    private void onEarlierOrigin(CapacityDecoder told) {
        List<Long> origins = standing.get().origins();
        if (told.origin() < origins.size()) {
            quota.onEarlierOrigin(origins.get(told.origin()), told.bytesPerS());
        }
    }

    private void offer(long address, DirectBuffer datagram, int length, boolean isAside) {
        if (Inbound.claimedHome(datagram, length) == HomeId.SERVER
                || (queue.isEmpty() && quota.tryTake(length + ServerLink.HEADER_BYTES))) {
            transmit(address, datagram, length, isAside);
            return;
        }
        long nowUs = host.nowUs();
        byte[] copy = new byte[length];
        datagram.getBytes(0, copy);
        queue.add(new Waiting(address, new UnsafeBuffer(copy), isAside, nowUs));
        quota.beginWait(length + ServerLink.HEADER_BYTES);
        host.wakeAt(nowUs + RETRY_US);
    }

    private void flush() {
        long nowUs = host.nowUs();
        for (Waiting next = queue.peek(); next != null; next = queue.peek()) {
            int length = next.datagram.capacity();
            boolean isKept = nowUs - next.sinceUs < LONGEST_WAIT_US && queue.size() <= MOST_WAITING;
            if (isKept && !quota.tryTake(length + ServerLink.HEADER_BYTES)) {
                return;
            }
            queue.remove();
            quota.endWait(length + ServerLink.HEADER_BYTES, isKept);
            if (isKept) {
                transmit(next.address, next.datagram, length, next.isAside);
            }
        }
    }

    private void transmit(long address, DirectBuffer datagram, int length, boolean isAside) {
        if (isAside) {
            host.sendAside(address, datagram, length);
        } else {
            host.send(address, datagram, length);
        }
    }

    /** What the core has for a host. */
    private final class Limited implements Env {
        @Override
        public long nowUs() {
            return host.nowUs();
        }

        @Override
        public long wallMs() {
            return host.wallMs();
        }

        @Override
        public void send(long address, DirectBuffer datagram, int length) {
            offer(address, datagram, length, false);
        }

        @Override
        public void sendAside(long address, DirectBuffer datagram, int length) {
            offer(address, datagram, length, true);
        }

        @Override
        public boolean isBackedUp() {
            Waiting first = queue.peek();
            return first != null && host.nowUs() - first.sinceUs > PATIENCE_US;
        }

        @Override
        public void wakeAt(long atUs) {
            coreWakesUs = Math.min(coreWakesUs, atUs);
            host.wakeAt(atUs);
        }

        @Override
        public RandomGenerator random() {
            return host.random();
        }
    }
}
