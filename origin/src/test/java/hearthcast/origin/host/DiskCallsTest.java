package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import java.io.IOException;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;

class DiskCallsTest {
    @Test
    void aCallBeyondThoseThatWaitIsToldToTryAgainAndIsTakenLater() throws Exception {
        DiskCalls calls = new DiskCalls("test");
        Semaphore peer = new Semaphore(0);
        try {
            for (int call = 0; call < 512; call++) {
                calls.start(peer::acquireUninterruptibly);
            }
            assertThatThrownBy(() -> calls.call(() -> true))
                    .isInstanceOf(IOException.class)
                    .hasMessageContaining("too many calls");
        } finally {
            peer.release(512);
        }

        eventually("it takes calls again", () -> catchThrowable(() -> calls.call(() -> true)) == null);
    }
}
