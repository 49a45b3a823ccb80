package hearthcast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.rig.DelayLine;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.Sender;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TunnelTest {
    private static final int PACKETS = 40;
    private static final int DELAY_US = 30_000;
    /** True time need not fit the four bytes that a packet has for it. */
    private static final long TRUE_AHEAD_US = 1L << 33;

    private record Arrival(int length, long from, long to, long atUs) {}

    private static final class OneBundle implements Tunnel.Junction {
        final Map<Long, Tunnel> tunnels = new ConcurrentHashMap<>();
        private final Tunnel.Bundle bundle = new Tunnel.Bundle(1);

        @Override
        public Tunnel.Bundle bundleFor(long socket, long to) {
            return bundle;
        }

        @Override
        public @Nullable Tunnel tunnelOf(long to) {
            return tunnels.get(to);
        }
    }

    @Test
    @Timeout(20)
    void twoLanesShareADatagramAndEachPacketComesOutOnItsOwnLane() throws InterruptedException {
        BlockingQueue<String> arrivals = new LinkedBlockingQueue<>();
        AtomicInteger datagrams = new AtomicInteger();
        OneBundle near = new OneBundle();
        OneBundle far = new OneBundle();
        try (Loop first = new Loop("first");
                Loop second = new Loop("second")) {
            Sender wire = (_, datagram, length) -> {
                datagrams.incrementAndGet();
                DirectBuffer copy = DelayLine.copy(datagram, length);
                first.execute(() -> far.tunnels.get(1L).onBundle(copy, length));
            };
            for (long lane = 1; lane <= 2; lane++) {
                Loop loop = lane == 1 ? first : second;
                DelayLine timers = new DelayLine(loop);
                Tunnel.Exit exit = (_, _, to) -> arrivals.add(to + (first.isCurrent() ? " first" : " second"));
                near.tunnels.put(lane, new Tunnel(loop, timers, us -> us, near, wire, (_, _, _) -> {}));
                far.tunnels.put(lane, new Tunnel(loop, timers, us -> us, far, wire, exit));
            }
            // The first lane's timer cannot ring before the second has added its packet.
            first.run(() -> {
                near.tunnels.get(1L).send(11, new UnsafeBuffer(new byte[9]), 9, 3, 1, DELAY_US);
                second.run(() -> near.tunnels.get(2L).send(12, new UnsafeBuffer(new byte[9]), 9, 3, 2, DELAY_US));
            });
            assertThat(List.of(arrivals.take(), arrivals.take())).containsExactlyInAnyOrder("1 first", "2 second");
        }
        assertThat(datagrams).hasValue(1);
    }

    @Test
    @Timeout(20)
    void packetsShareDatagramsAndStillArriveInOrderAfterTheirDelay() throws InterruptedException {
        BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
        AtomicInteger datagrams = new AtomicInteger();
        try (Loop loop = new Loop("tunnel")) {
            DelayLine timers = new DelayLine(loop);
            Tunnel far = new Tunnel(
                    loop,
                    timers,
                    us -> us + TRUE_AHEAD_US,
                    new OneBundle(),
                    (_, _, _) -> {},
                    (packet, from, to) -> arrivals.add(new Arrival(packet.capacity(), from, to, Loop.nowUs())));
            Sender wire = (_, datagram, length) -> {
                datagrams.incrementAndGet();
                far.onBundle(datagram, length);
            };
            Tunnel near = new Tunnel(loop, timers, us -> us + TRUE_AHEAD_US, new OneBundle(), wire, (_, _, _) -> {});
            long sentUs = Loop.nowUs();
            loop.run(() -> {
                for (int i = 0; i < PACKETS; i++) {
                    near.send(1, new UnsafeBuffer(new byte[200]), 100 + i, 2, 3 + i, DELAY_US);
                }
            });
            for (int i = 0; i < PACKETS; i++) {
                Arrival arrival = arrivals.take();
                assertThat(arrival).isEqualTo(new Arrival(100 + i, 2, 3 + i, arrival.atUs));
                assertThat(arrival.atUs - sentUs).isGreaterThanOrEqualTo(DELAY_US - FleetLane.TURN_US);
            }
        }
        assertThat(datagrams).hasValueLessThanOrEqualTo(PACKETS / 8);
    }
}
