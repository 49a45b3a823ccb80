package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.Access;
import hearthcast.daemon.admin.AdminReply;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.bootstrap.NewCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TitlePaceTest {
    @Test
    void waitingForAnIdTakesNoneOfAPublishersPatience(@TempDir Path folder) throws IOException {
        ClusterDir dir = NewCluster.init(folder, TestCluster.builder().build());
        AtomicInteger asked = new AtomicInteger();
        try (Resources running = new Resources()) {
            for (Server control : dir.spec().controls()) {
                AdminServer standIn = running.add(AdminServer.start(dir, control));
                standIn.route(
                        "POST",
                        ControlServer.COMMAND,
                        Access.ADMIN,
                        _ -> asked.incrementAndGet() < 10
                                ? AdminReply.error(503, TitlePace.HELD_BACK)
                                : AdminReply.json(new Outcome(1, 1, 7, "")));
                standIn.ready();
            }
            ControlClient hasty = running.add(new ControlClient(dir, Duration.ZERO, Duration.ofMinutes(1)));

            assertThat(hasty.begin("film", "", false)).isEqualTo(7);
        }
    }
}
