package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.Address;
import hearthcast.protocol.Batch;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.agrona.concurrent.UnsafeBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class ServiceTimesTest {
    private static final UnsafeBuffer BYTE = new UnsafeBuffer(new byte[1]);

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final Loop serving = new Loop("server", failures::add);
    private final Loop asking = new Loop("home", failures::add);
    private final ServiceTimes times = new ServiceTimes();

    @AfterEach
    void stop() {
        asking.close();
        serving.close();
        assertThat(failures).isEmpty();
    }

    @Test
    void aTimeCountsForEveryStepThatItReached() {
        List.of(-5L, 2_999L, 3_000L, 45_000L, 9_000_000L).forEach(times::add);

        assertThat(List.of(0, 3, 30, 50, 1_000)).map(times::atLeast).containsExactly(5L, 3L, 2L, 1L, 1L);
    }

    @Test
    void theWaitInTheSocketCountsAndAnswersStillLeaveFromWhereTheyWereAsked() throws Exception {
        BlockingQueue<Long> senders = new LinkedBlockingQueue<>();
        BlockingQueue<Long> waitsMs = new LinkedBlockingQueue<>();
        DatagramSocket home = DatagramSocket.bind(asking, Addresses.LOOPBACK);
        asking.run(() -> home.receive((_, _, from) -> senders.add(from)));
        DatagramSocket server = DatagramSocket.bind(serving, Addresses.ANY);
        long asked = Address.of(0x7f000009, Address.port(server.address()));
        server.answerWhereAsked();
        serving.run(() -> {
            server.dedicate(1_000, times);
            server.announce(batch -> waitsMs.add(batch.waitedMs()));
            server.receive((_, _, from) -> server.send(from, BYTE, 1));
        });

        // The kernel begins to stamp a moment after it is first asked to.
        for (int round = 0; waitsMs.stream().noneMatch(ms -> ms >= 50); round++) {
            assertThat(round).isLessThan(100);
            serving.run(() -> {
                asking.run(() -> {
                    for (int sent = 0; sent < Batch.CAPACITY; sent++) {
                        home.send(asked, BYTE, 1);
                    }
                });
                for (long untilUs = Loop.nowUs() + 60_000; Loop.nowUs() < untilUs; ) {
                    LockSupport.parkNanos(1_000_000);
                }
            });
            for (int answered = 0; answered < Batch.CAPACITY; answered++) {
                assertThat(OriginRig.next(senders)).isEqualTo(asked);
            }
        }

        assertThat(serving.call(() -> times.atLeast(50))).isGreaterThanOrEqualTo(Batch.CAPACITY);
        server.close();
    }
}
