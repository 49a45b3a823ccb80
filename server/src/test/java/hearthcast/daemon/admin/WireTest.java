package hearthcast.daemon.admin;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.transport.net.TcpCounts;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class WireTest {
    private final List<Long> charged = new ArrayList<>();
    private long resentBytes;
    private boolean isSettled;
    private final Wire wire = new Wire(charged::add, _ -> new TcpCounts(0, 0, false, resentBytes, isSettled));
    private final EmbeddedChannel channel = new EmbeddedChannel(wire);

    WireTest() {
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
        wire.open();
        channel.writeOutbound("a reply");
        wire.finish(channel.pipeline().context(wire));
    }

    private void runMs(int ms) {
        for (int left = ms; left > 0; left -= 10) {
            channel.advanceTimeBy(10, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
