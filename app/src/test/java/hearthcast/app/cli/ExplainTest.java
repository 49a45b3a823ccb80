package hearthcast.app.cli;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Child;
import hearthcast.common.process.Resources;
import hearthcast.origin.host.OriginProcess;
import hearthcast.server.control.TestCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(180)
class ExplainTest {
    @TempDir
    Path temp;

    @Test
    void aTitleThatTheOriginHasLostIsCalledLost() throws Exception {
        try (Resources running = new Resources()) {
            TestCluster cluster = running.add(new TestCluster(temp));
            ClusterDir dir = cluster.dir();
            cluster.control().load(List.of(TestCluster.title(0, "lost")));
            Server origin = dir.spec().origins().getFirst();
            assertThat(explain()).contains("origin-0 does not answer");

            running.add(OriginProcess.start(dir, origin, dir.dataDir(origin), OriginProcess.Hooks.NONE));

            eventually("the origin has looked", () -> explain().contains("origin-0 lacks 1,800 of its segments"));
        }
    }

    @Test
    void numbersDoNotFollowTheOperatorsLocale() throws Exception {
        try (TestCluster cluster = new TestCluster(temp)) {
            cluster.control().load(List.of(TestCluster.title(0, "film")));
            Path log = temp.resolve("titles.log");

            Child.start("titles", List.of("titles", "--cluster", temp.toString()), List.of("-Duser.language=de"), log)
                    .awaitExit();

            assertThat(Files.readString(log)).contains("0.000000");
        }
    }

    private String explain() {
        return Program.hearthcast("explain", "--title", "lost", "--cluster", temp.toString())
                .output();
    }
}
