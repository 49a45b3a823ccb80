package hearthcast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.rig.DelayLine;
import hearthcast.transport.net.Loop;
import hearthcast.transport.net.Sender;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class TunnelTest {
    private static final int PACKETS = 40;
    private static final int DELAY_US = 30_000;
    /** True time need not fit the four bytes that a packet has for it. */
    private static final long TRUE_AHEAD_US = 1L << 33;

    private record Arrival(int length, long from, long to, long atUs) {}

    @Test
    @Timeout(20)
    void packetsShareDatagramsAndStillArriveInOrderAfterTheirDelay() throws InterruptedException {
        BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
        AtomicInteger datagrams = new AtomicInteger();
        try (Loop loop = new Loop("tunnel")) {
            DelayLine timers = new DelayLine(loop);
            Tunnel far = new Tunnel(
                    timers,
                    us -> us + TRUE_AHEAD_US,
                    (_, _, _) -> {},
                    (packet, from, to) -> arrivals.add(new Arrival(packet.capacity(), from, to, Loop.nowUs())));
            Sender wire = (_, datagram, length) -> {
                datagrams.incrementAndGet();
                far.onBundle(datagram, length);
            };
            Tunnel near = new Tunnel(timers, us -> us + TRUE_AHEAD_US, wire, (_, _, _) -> {});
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
