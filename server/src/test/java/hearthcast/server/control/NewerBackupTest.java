package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.directory.AdmissionKeys;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.enrolment.Enrolment;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** A newer backup is restored after an older one. */
class NewerBackupTest extends RestoreFixture {
    @Test
    void aNewerBackupBringsNoKeyBackThatWasReplacedAsStolenAfterTheRestoreOfAnOlder() throws Exception {
        long banned = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("banned"))
                .id();
        ControlBackup.save(control, backup);
        control.revoke(banned);
        for (int epoch = 1; epoch <= 2; epoch++) {
            control.prepareEpoch();
            control.useEpoch(epoch, 0);
        }
        Path newer = temp.resolve("newer");
        ControlBackup.save(control, newer);
        restoreAmongEmptyServersBut(List.of());
        rotate(1);
        inForce(control.retireEpochs(true));
        AdmissionKeys keys = control.listing().settings().keys();

        cluster.restoreControl(newer);

        assertThat(control.listing().settings().keys()).isEqualTo(keys.withRevoked(Set.of(banned)));
    }

    @Test
    void norARevocationThatWasUndoneMeanwhile() throws Exception {
        long home = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("home"))
                .id();
        control.revoke(home);
        ControlBackup.save(control, backup);
        control.leaveOut(7);
        Path newer = temp.resolve("newer");
        ControlBackup.save(control, newer);
        restoreAmongEmptyServersBut(List.of());
        inForce(control.reinstate(home));

        cluster.restoreControl(newer);

        assertThat(control.listing().settings().keys().revoked()).isEmpty();
    }

    @Test
    void aNewerBackupIsInForceAfterTheRestoreOfAnOlderBesideWhatWasSetMeanwhile() throws Exception {
        long banned = Enrolment.credentials(cluster.dir().join(), null, temp.resolve("banned"))
                .id();
        ControlBackup.save(control, backup);
        control.revoke(banned);
        control.setCap(1_000_000);
        control.prepareEpoch();
        control.useEpoch(1, 0);
        Path newer = temp.resolve("newer");
        ControlBackup.save(control, newer);
        AdmissionKeys keys = control.listing().settings().keys();
        restoreAmongEmptyServersBut(List.of());
        inForce(control.setPeerUpload(false));

        cluster.restoreControl(newer);

        ServerSettings settings = control.listing().settings();
        assertThat(settings.keys()).isEqualTo(keys);
        assertThat(settings.cap().bytesPerS()).isEqualTo(1_000_000);
        assertThat(settings.peerUpload()).isFalse();
        inForce(control.listing().version());
    }
}
