package hearthcast.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.server.control.TestCluster;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class WatchersTest {
    private volatile long nowMs;
    private final Watchers watchers = new Watchers(() -> nowMs);

    @Test
    void newsHasArrivedOnlyOnceEveryHomeHasSaidSo() throws Exception {
        watchers.onVersion(1, true);
        watchers.admit(7, 9);
        FutureTask<Boolean> first = watch(1);
        TestCluster.eventually("it has the first", () -> watchers.versionAtAll() == 1);

        watchers.onVersion(2, false);
        assertThat(watchers.versionAtAll()).isEqualTo(2);
        assertThat(first).isNotDone();

        watchers.onVersion(3, true);
        assertThat(first.get()).isTrue();
        watchers.admit(7, 9);
        assertThat(watchers.versionAtAll()).isEqualTo(1);

        FutureTask<Boolean> second = watch(3);
        TestCluster.eventually("it acts on the third", () -> watchers.versionAtAll() == 3);
        second.cancel(true);
    }

    @Test
    void aHomeThatDoesNotComeBackHoldsNeitherACommandNorAPlace() {
        watchers.onVersion(1, true);
        assertThat(watchers.admit(7, 1)).isTrue();
        assertThat(watchers.admit(8, 1)).isFalse();
        assertThat(watchers.versionAtAll()).isZero();
        assertThat(watchers.versionMissed()).isZero();

        nowMs = Watchers.GRACE_MS;

        assertThat(watchers.versionMissed()).isEqualTo(1);
        assertThat(watchers.versionAtAll()).isEqualTo(1);
        assertThat(watchers.admit(8, 1)).isTrue();
    }

    private FutureTask<Boolean> watch(long actsOn) {
        FutureTask<Boolean> watch = new FutureTask<>(() -> watchers.await(7, actsOn, 5));
        Thread.startVirtualThread(watch);
        return watch;
    }
}
