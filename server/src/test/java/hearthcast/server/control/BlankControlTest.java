package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.ExcerptReply;
import hearthcast.client.directory.Listing;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.bootstrap.Replicas;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** All three of control's disks are as {@code init} made them again, in a cluster that has run. */
class BlankControlTest extends RestoreFixture {
    private long revoked;

    @Test
    void itTakesItsStateFromTheServersThatRun() throws Exception {
        cluster.followAll(running);
        useCluster();

        startBlank();

        assertNothingIsLost();
    }

    @Test
    void serversThatReturnAfterItsFoundingKeepTheirCopies() throws Exception {
        try (Resources first = new Resources()) {
            cluster.followAll(first);
            useCluster();
        }
        startBlank();
        try (ControlClient fresh = new ControlClient(cluster.dir())) {
            assertThat(fresh.listing().titles()).isEmpty();
            fresh.leaveOut(7);
        }

        startOthers();
        eventually("it has the title", () -> control.listing().titleNamed("film") != null);

        assertNothingIsLost();
        assertThat(control.listing().settings().leftOutPpm()).isEqualTo(7);
    }

    @Test
    void uploadsThatItBeginsAloneTakeNoTitlesPlace() throws Exception {
        try (Resources first = new Resources()) {
            cluster.followAll(first);
            inForce(control.load(List.of(TestCluster.title(0, "film"), TestCluster.title(1, "sequel"))));
        }
        startBlank();
        try (ControlClient fresh = new ControlClient(cluster.dir())) {
            fresh.begin("news", "", false);
            fresh.discard(fresh.begin("sport", "", false));

            startOthers();
            eventually(
                    "it has heard them", () -> !Eras.isAsFounded(fresh.listing().settings()));

            assertThat(fresh.listing().titles()).extracting(Title::name).containsExactlyInAnyOrder("film", "sequel");
        }
    }

    @Test
    void aTitleThatItListsAloneTakesNoTitlesPlace() throws Exception {
        try (Resources first = new Resources()) {
            cluster.followAll(first);
            inForce(control.commit(TestCluster.title(control.begin("film", "", false), "film")));
        }
        startBlank();
        try (ControlClient fresh = new ControlClient(cluster.dir())) {
            fresh.commit(TestCluster.title(fresh.begin("news", "", false), "news"));

            startOthers();
            eventually(
                    "it has heard them", () -> !Eras.isAsFounded(fresh.listing().settings()));

            assertThat(fresh.listing().titles()).extracting(Title::name).containsExactlyInAnyOrder("film", "news");
        }
    }

    @Test
    void aHomeThatItEnrolsAloneGetsNobodysId() throws Exception {
        long earlier;
        try (Resources first = new Resources()) {
            cluster.followAll(first);
            earlier = control.reserveIds(List.of(0)).getFirst();
        }
        startBlank();

        try (ControlClient fresh = new ControlClient(cluster.dir())) {
            assertThat(fresh.reserveIds(List.of(0))).doesNotContain(earlier);
        }
    }

    @Test
    void aFoundingThatHearsEveryServerBeginsWithTheFirstIds() throws Exception {
        startBlank();
        try (ControlClient fresh = new ControlClient(cluster.dir())) {
            cluster.followAll(running);

            assertThat(fresh.begin("film", "", false)).isZero();
            assertThat(HomeId.serial(fresh.reserveIds(List.of(0)).getFirst())).isEqualTo(Enrolled.FIRST_SERIAL);
        }
    }

    @Test
    void homesAndPublishersKeepTheirTitlesWhileItIsAlone() throws Exception {
        long version = control.load(List.of(TestCluster.title(0, "film")));
        try (ControlClient publisher = new ControlClient(cluster.dir(), Duration.ofSeconds(5));
                AdminClient home = AdminClient.home(cluster.dir().trust())) {
            assertThat(publisher.listing().titleNamed("film")).isNotNull();
            eventually("a later second", () -> System.currentTimeMillis() / 1_000 > version / 1_000);
            startBlank();
            long founded;
            try (ControlClient fresh = new ControlClient(cluster.dir())) {
                founded = fresh.listing().version();
            }
            URI polls = cluster.dir().join().controls().getFirst().resolve(ExcerptReply.POLL);
            eventually("it serves a home of its own", () -> answers(home, polls, founded));

            assertThat(answers(home, polls, 0)).as("a new home is served").isTrue();
            assertThat(answers(home, polls, version)).as("an earlier one is").isFalse();
            assertThatThrownBy(publisher::listing).isInstanceOf(IOException.class);
            assertThat(publisher.lastListing().titleNamed("film")).isNotNull();
        }
    }

    private static boolean answers(AdminClient home, URI polls, long after) {
        try {
            home.send(URI.create(polls + "?after=" + after), "GET", new byte[0], 1 << 20);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    private void startOthers() throws IOException {
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL) {
                begin(server, cluster.dir().dataDir(server));
            }
        }
    }

    private void useCluster() throws Exception {
        revoked = control.reserveIds(List.of(0)).getFirst();
        control.load(List.of(TestCluster.title(0, "film")));
        control.revoke(revoked);
        control.setTokenKey("ab".repeat(32), false);
        control.setTokensOnly(true);
        rotate(1);
        control.retireEpochs(true);
        inForce(control.setCap(STATED_CAP));
    }

    private void startBlank() throws IOException {
        cluster.stopControl();
        cluster.isKnownNew = false;
        for (Server replica : cluster.dir().spec().controls()) {
            Path data = cluster.dir().dataDir(replica);
            DurableFiles.deleteTree(data);
            Replicas.create(cluster.dir().clusterId(), replica, data);
        }
        cluster.startControl();
    }

    private void assertNothingIsLost() throws Exception {
        inForce(control.listing().version());
        Listing now = control.listing();
        assertThat(now.titleNamed("film")).isNotNull();
        assertThat(now.settings().keys().revoked()).containsExactly(revoked);
        assertThat(now.settings().keys().masters()).containsOnlyKeys(1);
        assertThat(now.settings().cap().bytesPerS()).isEqualTo(STATED_CAP);
        assertThat(now.settings().tokensOnly()).isTrue();
        assertThat(control.reserveIds(List.of(0)).getFirst()).isGreaterThan(revoked);
    }
}
