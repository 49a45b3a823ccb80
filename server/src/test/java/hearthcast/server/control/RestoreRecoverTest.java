package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.DurableFiles;
import hearthcast.raft.Replica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.directory.DirectorySync;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Control after {@code recover}. */
class RestoreRecoverTest extends RestoreFixture {
    @Test
    void afterRecoverControlWaitsForTheServersKeepsWhatTheyKnowAndReusesNoId() throws Exception {
        JoinFile join = cluster.dir().join();
        List<Server> controls = cluster.dir().spec().controls();
        Server origin = cluster.dir().spec().origins().getFirst();
        cluster.stopControl(2);
        long home = Enrolment.credentials(join, null, temp.resolve("home")).id();
        int title = control.allocateTitles(1);
        control.revoke(home);
        long version = control.setCap(1_000_000);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.stopControl();
        Path waiting = Replicas.dir(cluster.dir().dataDir(controls.get(0)));
        DurableFiles.deleteTree(waiting);
        DurableFiles.deleteTree(Replicas.dir(cluster.dir().dataDir(controls.get(1))));
        cluster.startControl();
        awaitProblem(controls.get(0), "have both lost data");

        Replica.recover(waiting);

        awaitProblem(controls.get(2), "waiting for the other servers");
        control.resume(500_000L);
        control.leaveOut(7);
        assertThat(Enrolment.credentials(join, null, temp.resolve("new")).id()).isGreaterThan(home);
        assertThat(control.allocateTitles(1)).isGreaterThan(title);
        DirectorySync back = running.add(cluster.follow(origin)).sync();
        eventually("it follows control", () -> back.listing().settings().leftOutPpm() == 7);
        assertThat(back.listing().settings().cap().bytesPerS()).isEqualTo(500_000);
        assertThat(back.get().isRevoked(home)).isTrue();
    }

    @Test
    void aRecoverThatLeavesNoEntryAtAllFoundsNoNewCluster() throws Exception {
        JoinFile join = cluster.dir().join();
        List<Server> controls = cluster.dir().spec().controls();
        cluster.followAll(running);
        long home = Enrolment.credentials(join, null, temp.resolve("home")).id();
        control.load(List.of(TestCluster.title(0, "film")));
        long version = control.revoke(home);
        inForce(version);
        cluster.stopControl();
        for (Server replica : controls) {
            try (Stream<Path> files = Files.walk(Replicas.dir(cluster.dir().dataDir(replica)))) {
                for (Path log : files.filter(
                                file -> file.getFileName().toString().startsWith("log_"))
                        .toList()) {
                    Files.delete(log);
                }
            }
        }
        cluster.startControl(0);
        cluster.startControl(1);
        awaitProblem(controls.get(0), "replica 2 does not answer");
        awaitProblem(controls.get(1), "replica 2 does not answer");

        // The silent one may have everything, so they go on only once it is seen to have nothing either.
        awaitProblem(controls.get(0), "no other has any data");
        cluster.startControl(2);
        for (Server replica : controls.subList(0, 2)) {
            awaitProblem(replica, "have both lost data");
            Replica.recover(Replicas.dir(cluster.dir().dataDir(replica)));
        }

        eventually("it has resumed", () -> control.listing().version() > version);
        assertThat(control.listing().titleNamed("film")).isNotNull();
        assertThat(control.listing().settings().keys().revoked()).contains(home);
        assertThat(Enrolment.credentials(join, null, temp.resolve("new")).id()).isGreaterThan(home);
    }

    @Test
    void recoverKeepsTheTokenThoughJoinFileIsStaleAndEveryServerSilent() throws Exception {
        String hash = control.listing().settings().keys().enrolmentTokenHash();
        cluster.dir()
                .join()
                .with(cluster.dir().spec(), "unstamped")
                .write(cluster.dir().joinFile());
        cluster.stopControl();
        List<Server> controls = cluster.dir().spec().controls();
        cluster.startControl(0);
        cluster.startControl(1);
        awaitProblem(controls.get(0), "replica 2 does not answer");
        awaitProblem(controls.get(1), "replica 2 does not answer");

        Replica.recover(Replicas.dir(cluster.dir().dataDir(controls.get(0))));
        control.resume(STATED_CAP);

        assertThat(control.listing().settings().keys().enrolmentTokenHash()).isEqualTo(hash);
    }
}
