package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.server.control.TestCluster.originShareOf;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.app.cli.CatalogCommands;
import hearthcast.app.cli.StatusCommand;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Title;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.server.directory.DirectorySync;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

/** What the operator's commands do and say around a restore. */
class RestoreCommandsTest extends RestoreFixture {
    @Test
    void whatOnlyTheLastServerToReturnKnowsComesBackInForceBesideLaterChanges() throws Exception {
        JoinFile join = cluster.dir().join();
        Server origin = cluster.dir().spec().origins().getFirst();
        long banned = Enrolment.credentials(join, null, temp.resolve("banned")).id();
        control.load(List.of(TestCluster.title(0, "film"), TestCluster.title(1, "illegal")));
        ControlBackup.save(control, backup);
        try (Resources stale = new Resources()) {
            cluster.followAll(stale);
        }
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.prepareEpoch();
            control.useEpoch(1, 0);
            control.revoke(banned);
            control.purge("illegal");
            control.commit(TestCluster.title(control.allocateTitles(1), "film"));
            control.change(new Command.Expire(List.of(0)));
            control.leaveOut(5);
            long version = control.setCap(500_000);
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.stopControl();
        DirectorySync stale = null;
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() == Role.LEDGER || server.role() == Role.SCHEDULER) {
                stale = running.add(cluster.follow(server)).sync();
            }
        }
        cluster.restoreControl(backup);
        control.resume(1_000_000L);
        control.leaveOut(7);
        control.commit(TestCluster.title(control.allocateTitles(1), "since"));

        DirectorySync back = running.add(cluster.follow(origin)).sync();
        assertThat(back.originCapBytesPerS()).isLessThanOrEqualTo(originShareOf(1_000_000));
        inForce(control.listing().version());
        for (DirectorySync server : List.of(back, stale)) {
            ServerSettings settings = server.listing().settings();
            assertThat(settings.cap().bytesPerS()).isEqualTo(1_000_000);
            assertThat(settings.leftOutPpm()).isEqualTo(7);
            assertThat(settings.keys().epoch()).isOne();
            assertThat(server.get().isRevoked(banned)).isTrue();
            assertThat(server.listing().titles()).extracting(Title::name).containsExactly("film", "since");
            assertThat(server.titleNamed("film").id()).isEqualTo(2);
        }
        eventually("it has its share", () -> back.originCapBytesPerS() == originShareOf(1_000_000));

        assertThat(status()).contains("knew a cap of 4 Mbps");
        control.setCap(1_000_000);
        assertThat(status()).contains("Cap ").doesNotContain("knew a cap");
    }

    @Test
    void whatWasPublishedUnpublishedOrRankedSinceTheBackupStaysSo() throws Exception {
        cluster.followAll(running);
        control.load(
                List.of(TestCluster.title(0, "ranked"), TestCluster.title(1, "gone"), TestCluster.title(2, "recut")));
        control.fallbacks(Map.of("gone", OLD_CDN, "recut", OLD_CDN));
        ControlBackup.save(control, backup);
        control.fallbacks(Map.of("gone", ""));
        control.unpublish("gone");
        for (String name : List.of("recut", "new", "new")) {
            control.commit(TestCluster.title(control.begin(name, "", false), name));
        }
        control.fallbacks(Map.of("new", NEW_CDN));
        inForce(control.popularity(Map.of("ranked", 0.75, "recut", 0.0, "new", 0.25)));
        Listing before = control.listing();

        cluster.restoreControl(backup);

        assertThat(control.listing().pagesByNumber()).isEqualTo(before.pagesByNumber());
        // The manual of 0.5.0 has it run again.
        assertThat(new CommandLine(new CatalogCommands.Unpublish())
                        .execute(
                                "--title",
                                "gone",
                                "--cluster",
                                cluster.dir().path().toString()))
                .isZero();
    }

    @Test
    void aLateServerUndoesNeitherAPublishOfTheSameBytesNorTheEndOfADrain() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        Server scheduler =
                cluster.dir().spec().regions().getFirst().schedulers().getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            control.drain(scheduler, true);
            long version = control.purge("film");
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);
        control.drain(scheduler, false);
        int again = control.allocateTitles(1);
        try (ClusterDestination destination = new ClusterDestination(cluster.dir(), control)) {
            assertThat(destination.catalogue().isInDoubt(0)).isTrue();
            control.commit(TestCluster.title(again, "film"));
            assertThat(destination.catalogue().isInDoubt(again)).isFalse();
        }

        DirectorySync back = running.add(cluster.follow(origin)).sync();

        eventually("it follows control", () -> back.titleNamed("film") != null);
        assertThat(back.titleNamed("film").id()).isEqualTo(again);
        assertThat(back.listing().settings().drained()).isEmpty();
    }

    @Test
    void aTitleThatOnlyALateServerKnowsCanBePurgedBeforeItReturns() throws Exception {
        Server origin = cluster.dir().spec().origins().getFirst();
        ControlBackup.save(control, backup);
        try (TestCluster.Follower only = cluster.follow(origin)) {
            long version = control.load(List.of(TestCluster.title(0, "illegal"), TestCluster.title(1, "kept")));
            eventually("it has all", () -> only.sync().settledVersion() >= version);
        }
        cluster.restoreControl(backup);
        control.resume(STATED_CAP);

        assertThat(new CommandLine(new CatalogCommands.Purge())
                        .execute(
                                "--title",
                                "illegal",
                                "--cluster",
                                cluster.dir().path().toString()))
                .as("it is stored, and servers are silent")
                .isOne();

        DirectorySync back = running.add(cluster.follow(origin)).sync();
        eventually("it follows control", () -> !back.listing().settings().gaps().isEmpty());
        assertThat(back.listing().titles()).extracting(Title::name).containsExactly("kept");
        assertThat(back.isPurged(0)).isTrue();
    }

    private String status() {
        StringWriter out = new StringWriter();
        new CommandLine(new StatusCommand())
                .setOut(new PrintWriter(out))
                .execute("--cluster", cluster.dir().path().toString());
        return out.toString();
    }
}
