package hearthcast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.lab.rig.DelayLine;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.net.Loop;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(30)
class ReceivingLinkTest {
    private static final int BYTES_PER_S = 100_000;

    private final CompletableFuture<Throwable> failure = new CompletableFuture<>();
    private final Loop loop = new Loop("link", failure::complete);
    private final ReceivingLink link = new ReceivingLink(new DelayLine(loop), BYTES_PER_S);

    @AfterEach
    void stop() {
        loop.close();
        assertThat(failure).isNotDone();
    }

    @Test
    void streamsShareTheRateAndArriveWholeBeforeTheirEnd() {
        Sink small = new Sink();
        Sink large = new Sink();
        byte[] smallBytes = bytes(10_000);
        byte[] largeBytes = bytes(40_000);
        long startUs = Loop.nowUs();
        loop.run(() -> {
            send(link.open(large), largeBytes);
            send(link.open(small), smallBytes);
        });

        assertThat(large.endedUs.join() - startUs)
                .isGreaterThanOrEqualTo(500_000)
                .isGreaterThan(small.endedUs.join() - startUs);
        assertThat(small.received.toByteArray()).isEqualTo(smallBytes);
        assertThat(large.received.toByteArray()).isEqualTo(largeBytes);
    }

    @Test
    void aClosedStreamHearsNoMoreAndFreesTheLink() {
        Sink abandoned = new Sink();
        Sink kept = new Sink();
        loop.run(() -> {
            ReceivingLink.Stream stream = link.open(abandoned);
            send(stream, bytes(100 * BYTES_PER_S));
            send(link.open(kept), bytes(1_000));
            stream.close();
        });

        kept.endedUs.join();
        assertThat(abandoned.endedUs).isNotDone();
        assertThat(abandoned.received.size()).isLessThan(BYTES_PER_S);
    }

    private static void send(ReceivingLink.Stream stream, byte[] bytes) {
        stream.onBytes(ByteBuffer.wrap(bytes));
        stream.onBroken();
    }

    private static byte[] bytes(int content) {
        byte[] bytes = new byte[Manifest.BYTES + content];
        new SplittableRandom(content).nextBytes(bytes);
        return bytes;
    }

    private static final class Sink implements Dialer.Receiver {
        final ByteArrayOutputStream received = new ByteArrayOutputStream();
        final CompletableFuture<Long> endedUs = new CompletableFuture<>();

        @Override
        public void onBytes(ByteBuffer body) {
            while (body.hasRemaining()) {
                received.write(body.get());
            }
        }

        @Override
        public void onTurnedAway(boolean missing) {
            throw new AssertionError("nobody turned it away");
        }

        @Override
        public void onBroken() {
            endedUs.complete(Loop.nowUs());
        }
    }
}
