package hearthcast.daemon.admin;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.transport.net.TcpCounts;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SocketEndTest {
    private final List<Long> charged = new ArrayList<>();
    private long resentBytes;
    private boolean isSettled;
    private final SocketEnd end = new SocketEnd(charged::add, _ -> new TcpCounts(0, 0, false, resentBytes, isSettled));
    private final EmbeddedChannel channel = new EmbeddedChannel(end);

    SocketEndTest() {
        channel.freezeTime();
    }

    @Test
    void nothingLeavesBeforeItIsOpened() {
        assertThat(channel.writeAndFlush("an alert").isSuccess()).isFalse();
        assertThat(channel.outboundMessages()).isEmpty();
    }

    @Test
    void whatTheKernelSendsAgainIsChargedOnceAndTheSocketStaysUntilAllHasArrived() {
        replyAndFinish();
        resentBytes = 700;
        runMs(300);
        resentBytes = 2_100;
        runMs(300);
        assertThat(charged).containsExactly(700L, 1_400L);
        assertThat(channel.isOpen()).isTrue();

        isSettled = true;
        runMs(100);
        assertThat(channel.isOpen()).isFalse();
    }

    @Test
    void butNotForGood() {
        replyAndFinish();
        runMs(11_000);

        assertThat(channel.isOpen()).isFalse();
    }

    private void replyAndFinish() {
        end.open();
        channel.writeOutbound("a reply");
        end.finish(channel.pipeline().context(end));
    }

    private void runMs(int ms) {
        for (int left = ms; left > 0; left -= 10) {
            channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
