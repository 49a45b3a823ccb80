package hearthcast.box;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.Fetched;
import hearthcast.client.HomeHost;
import hearthcast.common.process.Resources;
import hearthcast.core.Home;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class KeyChangeTest {
    @TempDir
    Path folder;

    @Test
    void aRequestThatStaysOpenMovesToTheNewKey() throws Exception {
        try (Resources resources = new Resources()) {
            Neighbourhood cluster = resources.add(new Neighbourhood(folder.resolve("cluster"), Wiring.DIRECT));
            long key = SegmentKey.of(cluster.publish("film", 1, false), 0, 0);
            Loop loop = resources.add(new Loop("home"));
            HomeHost home = resources.add(new HomeHost(
                    loop,
                    DatagramSocket.bind(loop, Addresses.LOOPBACK),
                    cluster.dir().join(),
                    null,
                    Files.createDirectory(folder.resolve("home"))));
            AtomicInteger cores = new AtomicInteger();
            home.start(new HomeHost.Extras() {
                @Override
                public void onStarted(Home started) {
                    cores.incrementAndGet();
                }
            });
            eventually("the home has the title", () -> home.findTitle("film") != null);
            cluster.stopOrigin();
            CompletableFuture<Fetched> open = home.fetch(key, HomeHost.MAX_DEADLINE, false, false);

            cluster.cluster().control().prepareEpoch();
            cluster.cluster().control().useEpoch(1, 0);
            eventually("the key changes", () -> cores.get() == 2);
            assertThat(open).isNotDone();

            cluster.startOrigin();
            assertThat(open.join().content()).isEqualTo(Neighbourhood.content(key));
        }
    }
}
