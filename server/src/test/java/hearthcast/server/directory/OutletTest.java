package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.daemon.admin.AdminReply;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** How datagrams and replies by HTTP divide a share that is used up. */
class OutletTest {
    private static final int SHARE = 100_000;
    private static final int DATAGRAM_BYTES = 150;

    private final AtomicLong nowUs = new AtomicLong();
    private final Outlet outlet = new Outlet(nowUs::get, _ -> {});
    private CompletableFuture<AdminReply> reply;

    @BeforeEach
    void haveAReplyWait() throws Exception {
        outlet.setShare(SHARE);
        reply = CompletableFuture.supplyAsync(() ->
                outlet.pace(Outlet.Lane.POLL, () -> AdminReply.error(400, "x".repeat(5_000))));
        eventually("a reply waits", outlet::isBusy);
    }

    @Test
    void aWaitingReplyDoesNotSilenceDatagrams() {
        nowUs.addAndGet(10_000);
        assertThat(outlet.payNow(DATAGRAM_BYTES, true)).isTrue();

        nowUs.addAndGet(1_000_000);
        assertThat(reply.join().status()).isEqualTo(400);
    }

    @Test
    void aFloodOfDatagramsDoesNotStarveIt() {
        for (int step = 0; step < 100; step++) {
            nowUs.addAndGet(10_000);
            while (outlet.isBusy() && outlet.payNow(DATAGRAM_BYTES, true)) {}
        }
        assertThat(reply.join().status()).isEqualTo(400);
    }
}
