package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.origin.EgressLimiter;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Source;
import io.netty.channel.epoll.Epoll;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.locks.LockSupport;
import org.agrona.DirectBuffer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A loop that has more to do than it has time for. */
class BusyLoopTest {
    private static final int WAITING = 100;

    private final BlockingQueue<Throwable> failures = new LinkedBlockingQueue<>();
    private final BlockingQueue<Integer> seenAt = new LinkedBlockingQueue<>();
    private int progress;

    @AfterEach
    void nothingFailed() {
        assertThat(failures).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void waitingConnectionsAreAllTakenInAFewTurns(boolean epoll) throws Exception {
        List<Socket> holders = new ArrayList<>();
        CompletableFuture<Boolean> allWaiting = new CompletableFuture<>();
        try (Loop loop = new Loop("test", failures::add, epoll && Epoll.isAvailable());
                Endpoint source = Endpoint.bind(loop, Addresses.LOOPBACK)) {
            Source refusing = new Source() {
                @Override
                public Secret secret(Ticket presented) {
                    seenAt.add(progress);
                    return null;
                }

                @Override
                public Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
                    return null;
                }
            };
            Pacer pacer = new Pacer(loop, new EgressLimiter(0, 0), _ -> {});
            source.serve(new Uploaders(List.of(loop), refusing, (_, done) -> done.accept(null), pacer, WAITING, 1));
            try {
                loop.execute(() -> {
                    allWaiting.join();
                    countTurns(loop);
                });
                while (holders.size() < WAITING) {
                    holders.add(new Socket());
                    holders.getLast().connect(Addresses.toSocket(source.address()));
                    holders.getLast().getOutputStream().write(OriginRig.request(1));
                }
            } finally {
                allWaiting.complete(true);
            }
            for (int i = 0; i < WAITING; i++) {
                assertThat(OriginRig.next(seenAt)).isLessThan(WAITING / 5);
            }
        } finally {
            for (Socket holder : holders) {
                holder.close();
            }
        }
    }

    @Test
    void anUrgentWakeGoesAheadOfTheBacklog() throws Exception {
        try (Loop loop = new Loop("test", failures::add)) {
            loop.run(() -> {
                LoopEnv env = new LoopEnv(loop, (_, _, _) -> {});
                env.start(new Node() {
                    @Override
                    public void onDatagram(DirectBuffer datagram, int length, long from) {}

                    @Override
                    public void onWake() {
                        seenAt.add(progress);
                    }
                });
                env.wakeUrgentlyAt(env.nowUs() + 5_000);
                for (int task = 0; task < WAITING; task++) {
                    loop.execute(this::work);
                }
            });
            assertThat(OriginRig.next(seenAt))
                    .as("milliseconds of work done first")
                    .isLessThanOrEqualTo(5);
        }
    }

    /** A timer that is set during a turn runs in the next. */
    private void countTurns(Loop loop) {
        work();
        loop.at(0, () -> countTurns(loop));
    }

    private void work() {
        progress++;
        for (long endUs = Loop.nowUs() + 1_000; Loop.nowUs() <= endUs; ) {
            LockSupport.parkNanos(100_000);
        }
    }
}
