package hearthcast.daemon.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class HandshakesTest {
    private final BlockingQueue<String> served = new LinkedBlockingQueue<>();

    @Test
    void aCrowdIsServedNewestFirstAndNothingIsSpentOnThoseWhoLeft() throws InterruptedException {
        BlockingQueue<Integer> tolls = new LinkedBlockingQueue<>();
        Semaphore paid = new Semaphore(0);
        try (Handshakes handshakes = new Handshakes(1, waiting -> {
            tolls.add(waiting);
            paid.acquireUninterruptibly();
            return true;
        })) {
            handshakes.add(new Caller("first", served));
            assertThat(tolls.take()).isZero();
            List.of("old", "gone", "new").forEach(name -> handshakes.add(new Caller(name, served)));
            handshakes.remove(new Caller("gone", served));
            paid.release(4);

            assertThat(List.of(served.take(), served.take(), served.take())).containsExactly("first", "new", "old");
            assertThat(tolls).containsExactly(1, 0);
        }
    }

    @Test
    void oneThatCannotBePaidForIsHungUpOn() throws InterruptedException {
        try (Handshakes handshakes = new Handshakes(1, _ -> false)) {
            handshakes.add(new Caller("only", served));

            assertThat(served.take()).isEqualTo("not only");
        }
    }

    private record Caller(String name, BlockingQueue<String> served) implements Handshakes.Caller {
        @Override
        public void shakeHands() {
            served.add(name);
        }

        @Override
        public void hangUp() {
            served.add("not " + name);
        }
    }
}
