package hearthcast.lab.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import hearthcast.server.origin.OriginProcess;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class DuesTest extends LedgerStories {
    @Test
    void anOriginLeavesRoomForReceiptsAndEnrolment() throws Exception {
        start(NewCluster.init(
                dir.resolve("cluster"),
                TestCluster.builder().origins(1).capBytesPerS(100_000).build()));
        Server origin = cluster.spec().origins().getFirst();
        try (var _ = OriginProcess.start(cluster, origin, cluster.dataDir(origin), OriginProcess.Hooks.NONE);
                AdminClient admin = AdminClient.operator(cluster)) {
            credit(ANN, 0);
            double answered = sum(admin, cluster.spec().ledgers(), "ledger_egress_bytes");
            assertThat(answered).isPositive();
            TestCluster.eventually("it is charged", () -> sum(admin, List.of(origin), "origin_dues_bytes") >= answered);
            TestCluster.eventually("it has made up for that", () -> roomAt(admin, origin) == 0);

            double before = sum(admin, List.of(origin), "origin_dues_bytes");
            var _ = Enrolment.credentials(cluster.join(), null, Files.createDirectory(dir.resolve("first")));
            TestCluster.eventually(
                    "a handshake and a reply are charged",
                    () -> sum(admin, List.of(origin), "origin_dues_bytes") > before + 2_500);

            TestCluster.eventually("it leaves room", () -> {
                var _ = Enrolment.credentials(cluster.join(), null, Files.createTempDirectory(dir, "home"));
                return roomAt(admin, origin) > 2_000;
            });
        }
    }

    private static double roomAt(AdminClient admin, Server origin) throws IOException {
        return sum(admin, List.of(origin), "origin_placement_bytes_per_second");
    }

    private static double sum(AdminClient admin, List<Server> servers, String metric) throws IOException {
        return ServerSurvey.of(admin, servers, Duration.ofSeconds(30)).answers().values().stream()
                .mapToDouble(status -> status.sum(metric))
                .sum();
    }
}
