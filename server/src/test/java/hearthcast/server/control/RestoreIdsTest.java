package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Nonce;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Files;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore gives no id twice. */
class RestoreIdsTest extends RestoreFixture {
    @Test
    void aRestoreThatNoServerCanTellOfIdsSkipsAWholeCatalogue() throws Exception {
        ControlBackup.save(control, backup);
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        assertThat(control.begin("first", "", false, new Nonce(1, 2))).isGreaterThan(CatalogRules.MAX_PUBLISHED);
    }

    @Test
    void homesIdsGoOnAboveThoseOfAnEarlierRestoreOfAnOlderBackup() throws Exception {
        cluster.followAll(running);
        ControlBackup.save(control, backup);
        ControlState.Image image = ControlBackup.read(backup).state();
        ControlState.Image older = new ControlState.Image(
                image.format(),
                image.view(),
                image.nextTitle(),
                image.nextSerial(),
                image.enrolled(),
                image.outcomes(),
                image.backedUpMs() - Duration.ofDays(30).toMillis(),
                image.losses(),
                image.lastStamp(),
                image.ispPieces());
        cluster.restoreControl(Files.write(
                temp.resolve("older"), ControlBackup.encode(cluster.dir().clusterId(), older)));
        long first = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("first"))
                .id();
        inForce(control.setCap(1_000_000));

        cluster.restoreControl(backup);
        assertThat(Enrolment.credentials(cluster.dir().join(), null, temp.resolve("second"))
                        .id())
                .isGreaterThan(first);
        control.revoke(first);
    }

    @Test
    void emptiedServersAreNoWitnessesAndABlindRestoreTakesNoTitleWithoutANonce() throws Exception {
        ControlBackup.save(control, backup);
        Server kept = cluster.dir().spec().regions().getFirst().schedulers().getFirst();
        DirectorySync witness = running.add(cluster.follow(kept)).sync();
        long version = control.listing().version();
        eventually("it is level", () -> witness.listing().version() >= version);
        restoreAmongEmptyServersBut(List.of(kept));

        assertThat(control.allocateTitles(1)).isGreaterThan(CatalogRules.MAX_PUBLISHED);
        assertThatThrownBy(() -> control.begin("film", "", false)).hasMessageContaining("upgrade");
    }

    @Test
    void aRestoreAmongServersWhoseDisksMayAllBeOldTakesNoTitleWithoutANonce() throws Exception {
        try (Resources earlier = new Resources()) {
            cluster.followAll(earlier);
            ControlBackup.save(control, backup);
            inForce(control.leaveOut(1));
        }
        cluster.stopControl();
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL) {
                begin(server, cluster.dir().dataDir(server));
            }
        }

        cluster.restoreControl(backup);

        assertThatThrownBy(() -> control.begin("film", "", false)).hasMessageContaining("upgrade");
    }

    @Test
    void aRestoreAmongServersThatKeptRunningTakesTitlesWithoutANonce() throws Exception {
        cluster.followAll(running);
        ControlBackup.save(control, backup);
        inForce(control.leaveOut(1));

        cluster.restoreControl(backup);

        assertThat(control.begin("film", "", false)).isPositive();
    }

    /** The caller's calendar may be fast, so it is control that must wait. */
    @Test
    void controlItselfHoldsReservedIdsBackUntilItsCalendarHasPassedThem() throws Exception {
        ControlBackup.save(control, backup);
        cluster.followAll(running);
        cluster.restoreControl(backup);
        Command.EnrolAll all = new Command.EnrolAll(
                Collections.nCopies(Skips.SERIALS_PER_S, 0), control.listing().settings());

        for (int turn = 0; turn < 5; turn++) {
            control.change(all);
        }

        long first = control.listing().settings().gaps().getLast().firstSerial();
        assertThat(Skips.holdBack(first, 5 * Skips.SERIALS_PER_S, System.currentTimeMillis() + 10))
                .isZero();
    }
}
