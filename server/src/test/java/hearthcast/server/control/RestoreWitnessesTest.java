package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.common.process.Resources;
import hearthcast.server.directory.DirectorySync;
import hearthcast.server.directory.TestCaches;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Whose word a restored control waits for. */
class RestoreWitnessesTest extends RestoreFixture {
    @Test
    void aLoweredCapHoldsThroughARestoreWhileMostServersAreOnOldDisks() throws Exception {
        ControlBackup.save(control, backup);
        Listing old = control.listing();
        try (Resources before = new Resources()) {
            cluster.followAll(before);
            inForce(control.setCap(1_000_000));
        }
        cluster.stopControl();
        ClusterDir dir = cluster.dir();
        for (Server server : dir.spec().servers()) {
            if (server.role() == Role.SCHEDULER || server.role() == Role.LEDGER) {
                TestCaches.plant(old, dir.dataDir(server), true);
                running.add(cluster.follow(server));
            }
        }

        cluster.restoreControl(backup);
        Server away = dir.spec().origins().getFirst();
        try (ControlClient impatient = new ControlClient(dir, Duration.ofSeconds(6))) {
            assertThatThrownBy(impatient::listing).isInstanceOf(IOException.class);
        }
        assertThatThrownBy(() -> control.resume(null))
                .isInstanceOf(BadInput.class)
                .hasMessageContainingAll(away.name(), "lower cap", "control resume --cap-mbps");
        assertThatThrownBy(() -> control.resume(-1L)).hasMessageContaining("the cap must be");
        running.add(cluster.follow(away));

        assertThat(control.listing().settings().cap().bytesPerS()).isEqualTo(1_000_000);
    }

    @Test
    void aRestoreGoesOnOnceEveryServerHasAnsweredThoughAllAreEmpty() throws Exception {
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        cluster.stopControl();
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL) {
                beginEmpty(server);
            }
        }

        cluster.restoreControl(backup);

        assertThat(control.listing().titleNamed("film")).isNotNull();
        assertThat(control.listing().settings().leaverNotes()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butTheyCannotRuleOutAnOriginThatNobodyListsWhileOneCallsControl(boolean isOneLate) throws Exception {
        ControlBackup.save(control, backup);
        ClusterSpec was = cluster.dir().spec();
        Server added = TestCluster.builder().origins(2).build().origins().getLast();
        long version = control.apply(new ClusterSpec(
                was.capBytesPerS(),
                was.regions(),
                List.of(was.origins().getFirst(), added),
                was.ledgers(),
                was.controls()));
        DirectorySync unlisted = beginEmpty(added);
        eventually("it has a directory that lists it", () -> unlisted.settledVersion() >= version);

        Server late = was.ledgers().getFirst();
        restoreAmongEmptyServersBut(isOneLate ? List.of(late) : List.of());
        if (isOneLate) {
            try (ControlClient impatient = new ControlClient(cluster.dir(), Duration.ofSeconds(6))) {
                assertThatThrownBy(impatient::listing).isInstanceOf(IOException.class);
            }
            beginEmpty(late);
        }

        assertThat(control.listing().settings().cap().shares()).allMatch(share -> share.granted() == 0);
        unlisted.close();
        eventually(
                "the share is free",
                () -> control.listing().settings().leaverNotes().isEmpty());
    }

    @Test
    void norWhileASchedulerIsSilentThatMayGivePassesForOne() throws Exception {
        ControlBackup.save(control, backup);

        restoreAmongEmptyServersBut(
                List.of(cluster.dir().spec().regions().getFirst().schedulers().getFirst()));
        control.resume(STATED_CAP);

        assertThat(control.listing().settings().cap().shares()).allMatch(share -> share.granted() == 0);
    }

    @Test
    void aServerThatCannotCheckItsCopyIsUnhealthyUntilItCan() throws Exception {
        List<Server> schedulers = cluster.dir().spec().regions().getFirst().schedulers();
        cluster.follow(schedulers.getFirst()).close();
        cluster.stopControl();
        running.add(cluster.follow(schedulers.getFirst()));
        try (AdminClient admin = AdminClient.operator(cluster.dir())) {
            Callable<String> problems = () -> admin.get(schedulers.getFirst(), "/status", ServerStatus.class)
                    .problems()
                    .toString();
            assertThat(problems.call()).contains("may be old");
            running.add(cluster.follow(schedulers.getLast()));
            assertThat(problems.call()).contains("may be old");
            cluster.startControl();
            eventually("it is level", () -> !problems.call().contains("directory"));
        }
    }
}
