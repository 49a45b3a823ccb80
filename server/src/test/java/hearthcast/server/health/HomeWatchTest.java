package hearthcast.server.health;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Played;
import hearthcast.client.health.Subject;
import hearthcast.client.health.Word;
import hearthcast.common.io.Json;
import hearthcast.common.process.Resources;
import hearthcast.protocol.auth.Credentials;
import hearthcast.server.control.TestCluster;
import hearthcast.server.control.TestCluster.Follower;
import hearthcast.server.directory.OriginShare;
import hearthcast.server.health.Failing.Cause;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** From a home's report, through a scheduler and control, to the origins' leases. Two origins are the case that needs none. */
class HomeWatchTest {
    private final AtomicLong reports = new AtomicLong();

    @Test
    void theShareOfAnOriginThatHomesCannotReachMovesToTheOtherAndBack(@TempDir Path folder) throws Exception {
        ClusterSpec spec = TestCluster.builder().origins(2).build();
        try (TestCluster cluster = new TestCluster(folder, spec);
                Resources running = new Resources();
                AdminClient client = AdminClient.operator(cluster.dir())) {
            for (Server witness : spec.witnesses()) {
                running.add(cluster.follow(witness));
            }
            List<OriginShare> shares = new ArrayList<>();
            for (Server origin : spec.origins()) {
                Follower follower = running.add(cluster.follow(origin));
                OriginShare share = follower.sync().leaseShare(_ -> origin.name());
                share.lend(true);
                shares.add(share);
                follower.admin().metrics().gauge("origin_lending", "", () -> 1);
                follower.admin().metrics().gauge("origin_cap_bytes_per_second", "", share::bytesPerS);
                follower.admin().metrics().counter("origin_uploads", "", () -> origin.index() * reports.get());
            }
            Listing listing = cluster.control().listing();
            eventually("both have shares", () -> shares.stream().allMatch(share -> share.bytesPerS() > 0));
            long half = shares.getLast().bytesPerS();

            eventually("the second has both", () -> {
                report(client, listing, true);
                return shares.getLast().bytesPerS() > 1.9 * (double) half;
            });
            assertThat(shares.getFirst().bytesPerS()).isZero();
            assertThat(findings(client, spec))
                    .containsExactly(new Failing(
                            "origin-0",
                            Cause.HELD_BACK,
                            "tcp/" + spec.origins().getFirst().port(),
                            1));

            report(client, listing, false);
            eventually("the first has its own again", () -> shares.getFirst().bytesPerS() > 0.9 * (double) half);
            assertThat(findings(client, spec)).isEmpty();
        }
    }

    private static List<Failing> findings(AdminClient client, ClusterSpec spec) {
        return Failing.among(ServerSurvey.of(client, spec.controls(), Duration.ofSeconds(30))
                .answers()
                .values());
    }

    private void report(AdminClient client, Listing listing, boolean hasFailed) throws IOException {
        Credentials home = listing.keyring().credentials(1);
        Subject first =
                new Subject(Subject.Service.ORIGIN, listing.layout().origins().getFirst());
        byte[] body = Json.MAPPER.writeValueAsBytes(Map.of(
                "home", home.id(),
                "epoch", home.epoch(),
                "number", reports.incrementAndGet(),
                "counts", Map.of(),
                "editions", List.of(),
                "words", List.of(new Word(first, hasFailed ? Word.Outcome.FAILED : Word.Outcome.SERVED, 0).pack())));
        Server scheduler =
                listing.settings().spec().regions().getFirst().schedulers().getFirst();
        client.send(
                URI.create("http://" + scheduler.hostAndPort() + Played.path(home, body)),
                "POST",
                body,
                Played.MAX_REPORT_BYTES);
    }
}
