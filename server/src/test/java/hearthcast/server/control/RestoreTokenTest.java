package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.EnrolmentToken;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Sha256;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A restore revives no enrolment token. */
class RestoreTokenTest extends RestoreFixture {
    @Test
    void aTokenThatWasReplacedAfterTheBackupStaysReplacedThoughEveryDiskIsLost() throws Exception {
        ControlBackup.save(control, backup);
        String token = EnrolmentToken.stamped(control.listing().version(), "secret");
        control.setEnrolmentToken(token);
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), token)
                .write(cluster.dir().joinFile());
        restoreAmongEmptyServersBut(List.of());

        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(Sha256.ofToken(token));
    }

    @Test
    void aLateServersOldDiskDoesNotReviveATokenThatAnEarlierReleaseReplaced() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.leaveOut(5);
            eventually("it has that", () -> only.sync().settledVersion() >= version);
        }
        control.setEnrolmentToken("unstamped");
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), "unstamped")
                .write(cluster.dir().joinFile());
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        cluster.followAll(running);

        eventually("the origin is heard", () -> control.listing().settings().leftOutPpm() == 5);
        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(EnrolmentToken.NONE);
    }

    @Test
    void anEarlierReleasesTokenInAStaleJoinFileCastsNoDoubtOnItsSuccessor() throws Exception {
        control.setEnrolmentToken("unstamped");
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), "unstamped")
                .write(cluster.dir().joinFile());
        control.setEnrolmentToken("later");
        ControlBackup.save(control, backup);
        cluster.restoreControl(backup);

        control.resume(STATED_CAP);

        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(Sha256.ofToken("later"));
    }
}
