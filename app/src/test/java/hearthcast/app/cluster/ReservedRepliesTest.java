package hearthcast.app.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.core.cap.Floors;
import hearthcast.origin.host.OriginProcess;
import hearthcast.server.bootstrap.NewCluster;
import hearthcast.server.control.TestCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReservedRepliesTest extends LedgerStories {
    /** So small that floors are the least, and alone make the origin busy. */
    private static final long CAP = 40_000;

    private static final int ENROLMENT_BYTES = 2_200;
    private static final String SENT = "reserved_egress_bytes";

    @BeforeEach
    void startUnderASmallCap() throws IOException {
        start(NewCluster.init(
                dir.resolve("cluster"),
                TestCluster.builder().origins(1).capBytesPerS(CAP).build()));
    }

    @Test
    void withNoOriginReplicasAnswerWithinTheirFloors() throws Exception {
        long beganNs = System.nanoTime();
        double before = sum(cluster.spec().controls(), SENT);
        enrol(12);
        double sent = sum(cluster.spec().controls(), SENT) - before;

        // Each replica may have had a second's worth in hand.
        double seconds = 1 + (double) (System.nanoTime() - beganNs) / 1e9;
        assertThat(sent).isBetween(12.0 * ENROLMENT_BYTES, 3 * Floors.LEAST_OF_CONTROL * seconds);

        credit(ANN, 0);
        TestCluster.eventually("all answers have passed the limiter", () -> {
            double answered = sum(cluster.spec().ledgers(), "ledger_egress_bytes");
            double dropped = sum(cluster.spec().ledgers(), "reserved_dropped_bytes");
            return answered > 0 && sum(cluster.spec().ledgers(), SENT) + dropped == answered;
        });
    }

    @Test
    void anOriginBorrowsTheFloorsOfIdleReplicasAndMakesRoomForMoreEnrolment() throws Exception {
        Server origin = cluster.spec().origins().getFirst();
        String limit = "reserved_bytes_per_second";
        try (var _ = OriginProcess.start(cluster, origin, cluster.dataDir(origin), OriginProcess.Hooks.NONE)) {
            TestCluster.eventually(
                    "the ledger and control have lent most of their floors",
                    () -> isBetween(sum(cluster.spec().ledgers(), limit), 1, Floors.LEAST_OF_LEDGER * 2)
                            && isBetween(sum(cluster.spec().controls(), limit), 1, Floors.LEAST_OF_CONTROL * 2));

            TestCluster.eventually("it has made room for more than a replica's floor", () -> {
                enrol(6);
                double most = 0;
                for (Server replica : cluster.spec().controls()) {
                    most = Math.max(most, sum(List.of(replica), limit));
                }
                return most > Floors.LEAST_OF_CONTROL && withheldAt(origin) > most + 2 * Floors.LEAST_OF_SHARD;
            });
        }
    }

    private static boolean isBetween(double value, long least, long most) {
        return value >= least && value <= most;
    }

    private void enrol(int homes) throws Exception {
        List<Callable<Object>> all = new ArrayList<>();
        for (int home = 0; home < homes; home++) {
            all.add(() -> Enrolment.credentials(cluster.join(), null, Files.createTempDirectory(dir, "home")));
        }
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (Future<Object> enrolled : threads.invokeAll(all)) {
                var _ = enrolled.get();
            }
        }
    }

    private double withheldAt(Server origin) throws IOException {
        return sum(List.of(origin), "origin_placement_bytes_per_second");
    }

    private double sum(List<Server> servers, String metric) throws IOException {
        try (AdminClient admin = AdminClient.operator(cluster)) {
            return ServerSurvey.of(admin, servers, Duration.ofSeconds(30)).answers().values().stream()
                    .mapToDouble(status -> status.sum(metric))
                    .sum();
        }
    }
}
