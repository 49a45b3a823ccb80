package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.Json;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.Key;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.TestCaches;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.Test;

/** A restore outranks versions from a calendar that was ahead. */
class RestoreCalendarTest extends RestoreFixture {
    @Test
    void aRestoreOutranksAWrongCalendarLosesNoKeyAndRevivesNothing() throws Exception {
        JoinFile join = cluster.dir().join();
        DirectorySync server = cluster.followAll(running).getFirst().sync();
        Enrolment.credentials(join, null, temp.resolve("home"));
        Enrolment.credentials(join, null, temp.resolve("thief"));
        long banned = Enrolment.credentials(join, null, temp.resolve("banned")).id();
        control.load(List.of(TestCluster.title(0, "kept"), TestCluster.title(1, "illegal")));
        ControlBackup.save(control, backup);

        cluster.restoreControl(ahead(Duration.ofDays(1)));
        rotate(1);
        Enrolment.rekey(join, temp.resolve("home"));
        control.retireEpochs(true);
        control.revoke(banned);
        control.purge("illegal");
        control.load(List.of(TestCluster.title(100_000, "later")));
        inForce(control.setCap(1_000_000));

        cluster.restoreControl(backup);
        rotate(2);
        assertThat(Enrolment.rekey(join, temp.resolve("home")).epoch()).isEqualTo(2);
        assertThatThrownBy(() -> Enrolment.rekey(join, temp.resolve("thief"))).hasMessageContaining("retired");
        assertThat(server.get().isRevoked(banned)).isTrue();
        assertThat(server.originCapBytesPerS()).isEqualTo(originShareOf(1_000_000));
        assertThat(server.isPurged(1)).isTrue();
        assertThat(server.catalog().titles()).extracting(Title::name).containsExactly("kept", "later");
        assertThat(control.allocateTitles(1)).isGreaterThan(100_000);
        inForce(control.purge("later"));
        assertThat(server.isPurged(100_000)).isTrue();
    }

    @Test
    void aServerOrHomeThatWasAwayDuringARestoreFollowsOnItsReturn() throws Exception {
        JoinFile join = cluster.dir().join();
        Server away = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        ServerSettings was = control.listing().settings();
        ServerSettings rotated = was.with(new AdmissionKeys(Map.of(1, new Key(1, 2)), 1, 0, Set.of(), "", List.of()));
        TestCaches.plant(farAhead(rotated), cluster.dir().dataDir(away), true);
        cluster.restoreControl(backup);
        try (ControlClient hasty = new ControlClient(cluster.dir(), Duration.ofSeconds(1))) {
            assertThatThrownBy(() -> hasty.setPeerUpload(false)).hasMessageContaining("waiting for the other servers");
        }
        List<Server> others = cluster.dir().spec().servers().stream()
                .filter(server -> server.role() == Role.LEDGER || server.role() == Role.SCHEDULER)
                .toList();
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            List<Future<TestCluster.Follower>> empty = others.stream()
                    .map(server -> threads.submit(() -> cluster.follow(server)))
                    .toList();
            control.resume(STATED_CAP);
            for (Future<TestCluster.Follower> started : empty) {
                running.add(started.get());
            }
        }
        control.setPeerUpload(false);

        DirectorySync back = running.add(cluster.follow(away)).sync();
        eventually("it follows control", () -> !back.topology().peerUpload());
        assertThat(control.listing().settings().keys().epoch()).isOne();

        TestCaches.plant(farAhead(was), temp.resolve("home"), false);
        HomeDirectory home = running.add(HomeDirectory.start(join, 0, temp.resolve("home")));
        control.load(List.of(TestCluster.title(0, "after")));
        eventually("a home that was ahead of every server follows", () -> home.titleNamed("after") != null);
    }

    private Listing farAhead(ServerSettings settings) throws IOException {
        return Listing.sign(
                2 * control.listing().version(),
                settings,
                Map.of(),
                cluster.dir().directorySigningKey(),
                null);
    }

    /** The backup, as if the leader's calendar had been so far ahead at the last change. */
    private Path ahead(Duration skew) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(backup))) {
            ControlState.Image image =
                    Json.MAPPER.treeToValue(Json.MAPPER.readTree(in).get("state"), ControlState.Image.class);
            ControlState.View view = new ControlState.View(
                    image.view().version() + skew.toMillis(),
                    image.view().settings(),
                    image.view().pages());
            return Files.write(
                    temp.resolve("ahead"),
                    ControlBackup.encode(cluster.dir().clusterId(), image.with(view, image.nextTitle())));
        }
    }

    /** Versions stay where a calendar that was ahead has put them. */
    @Test
    void aRetiredKeyDoesNotAgeByTheDirectorysVersion() throws Exception {
        control.prepareEpoch();
        control.useEpoch(1, 0);
        control.retireEpochs(false);
        long ahead =
                System.currentTimeMillis() + Retirement.KEPT_FOR.multipliedBy(2).toMillis();
        ControlState.Image image =
                ControlBackup.read(Files.write(backup, control.backup())).state();
        ControlState.View view = new ControlState.View(
                ahead, image.view().settings(), image.view().pages());
        Files.write(backup, ControlBackup.encode(cluster.dir().clusterId(), image.with(view, image.nextTitle())));
        restoreAmongEmptyServersBut(List.of());

        control.retireEpochs(false);

        assertThat(control.listing().version()).isGreaterThan(ahead);
        assertThat(control.listing().settings().keys().retired()).hasSize(1);
    }
}
