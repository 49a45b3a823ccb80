package hearthcast.server.directory;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.HomeHost;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Played;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.Json;
import hearthcast.common.process.Resources;
import hearthcast.core.Home;
import hearthcast.protocol.auth.Credentials;
import hearthcast.server.control.TestCluster;
import hearthcast.server.control.TestCluster.Follower;
import hearthcast.server.scheduler.SchedulerProcess;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.net.Addresses;
import hearthcast.transport.net.DatagramSocket;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class DirectorySyncTest {
    private final Resources running = new Resources();

    @TempDir
    Path temp;

    private TestCluster cluster;
    private ClusterDir dir;
    private Server scheduler;

    @BeforeEach
    void start() throws IOException {
        cluster = running.add(new TestCluster(temp.resolve("cluster")));
        dir = cluster.dir();
        scheduler = dir.spec().regions().getFirst().schedulers().getFirst();
    }

    @AfterEach
    void stop() {
        running.close();
    }

    @Test
    void aSchedulerWithNoDirectoryYetPutsAHomesReportOff() throws Exception {
        Credentials home = cluster.control().listing().keyring().credentials(1);
        byte[] report = Json.MAPPER.writeValueAsBytes(Map.of(
                "home", home.id(), "epoch", home.epoch(), "number", 1, "counts", Map.of(), "editions", List.of()));
        cluster.stopControl();
        running.add(cluster.begin(scheduler));
        AdminClient client = running.add(AdminClient.operator(dir));
        URI uri = URI.create("http://" + scheduler.hostAndPort() + Played.path(home, report));

        assertThatThrownBy(() -> client.send(uri, "POST", report, Played.MAX_REPORT_BYTES))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("this server has no directory yet");
    }

    @Test
    void serversThatHearOnlyEachOtherCountTheTimeSinceControl() throws Exception {
        Follower one = running.add(cluster.follow(scheduler));
        running.add(cluster.follow(dir.spec().origins().getFirst()));
        cluster.stopControl();

        eventually(
                "several of their questions have passed",
                () -> new ServerStatus(List.of(), one.admin().metrics().samples()).sum("directory_unchecked_seconds")
                        > 7);
    }

    @Test
    void aSchedulerWhoseDiskMayBeOldGivesNoGrantsUntilItHearsControl() throws Exception {
        try (Resources before = new Resources()) {
            cluster.followAll(before);
        }
        cluster.stopControl();

        FutureTask<SchedulerProcess> starting = new FutureTask<>(
                () -> running.add(SchedulerProcess.start(dir, scheduler, dir.dataDir(scheduler), Wiring.DIRECT)));
        for (Server other : dir.spec().servers()) {
            if (other.role() != Role.CONTROL && !other.equals(scheduler)) {
                running.add(cluster.begin(other));
            }
        }
        Thread.startVirtualThread(starting);
        assertThatThrownBy(() -> starting.get(4, TimeUnit.SECONDS)).isInstanceOf(TimeoutException.class);

        cluster.startControl();
        assertThat(starting.get(60, TimeUnit.SECONDS)).isNotNull();
    }

    @Test
    @Timeout(180)
    void aServerThatHasHeardControlCorrectsAnOldDiskAndVouchesForIt() throws Exception {
        long box = Enrolment.credentials(dir.join(), null, temp.resolve("box")).id();
        TestCaches.plant(cluster.control().listing(), dir.dataDir(scheduler), true);
        running.add(cluster.follow(dir.spec().ledgers().getFirst()));
        cluster.control().awaitRollout(cluster.control().revoke(box), Duration.ofSeconds(60));
        cluster.stopControl();

        DirectorySync sync = running.add(cluster.follow(scheduler)).sync();
        sync.awaitChecked();

        assertThat(sync.get().isRevoked(box)).as("revoked when its shards open").isTrue();
    }

    @Test
    @Timeout(60)
    void aBoxEnrolsFromAJoinFileWhoseControlReplicasHaveAllMoved() throws Exception {
        running.add(cluster.follow(scheduler));

        assertThat(Enrolment.credentials(beforeControlMoved(), null, temp.resolve("box"))
                        .id())
                .isPositive();
    }

    @Test
    void aHomeChangesKeyAfterEveryControlReplicaHasMoved() throws Exception {
        running.add(cluster.follow(scheduler));
        Path box = temp.resolve("box");
        Enrolment.credentials(dir.join(), null, box);
        Loop loop = running.add(new Loop("home"));
        DatagramSocket socket = running.add(DatagramSocket.bind(loop, Addresses.of(scheduler.socket(0))));
        running.add(new HomeHost(loop, socket, beforeControlMoved(), null, box)).start(HomeHost.Extras.NONE);

        cluster.control().prepareEpoch();
        cluster.control().useEpoch(1, 0);

        eventually(
                "it has the new key",
                () -> Files.readString(box.resolve("identity.json")).contains("\"epoch\":1"));
    }

    @Test
    void aHomeWhoseDiskIsFullUsesItsNewKeyAndStoresItLater() throws Exception {
        Path box = temp.resolve("box");
        Semaphore cores = startHome(box);
        Path spare = box.resolve("identity.spare");
        Files.delete(spare);
        Files.createDirectories(spare.resolve("in the way"));

        cluster.control().prepareEpoch();
        cluster.control().useEpoch(1, 0);
        assertThat(cores.tryAcquire(2, 60, TimeUnit.SECONDS))
                .as("a second core has started")
                .isTrue();
        cluster.control().retireEpochs(false);
        Files.move(spare, temp.resolve("out of the way"));

        eventually(
                "the key is stored",
                () -> Files.readString(box.resolve("identity.json")).contains("\"epoch\":1"));
    }

    @Test
    void aHomeWhoseDiskHangsFollowsEveryEpoch() throws Exception {
        Path box = temp.resolve("box");
        Semaphore cores = startHome(box);
        cores.acquire();
        // Whoever reads a named pipe waits for a writer.
        Path pipe = box.resolve("identity.spare");
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();

        try (RandomAccessFile _ = new RandomAccessFile(pipe.toFile(), "rw")) {
            for (int epoch = 1; epoch <= 2; epoch++) {
                cluster.control().prepareEpoch();
                cluster.control().useEpoch(epoch, 0);
                assertThat(cores.tryAcquire(60, TimeUnit.SECONDS))
                        .as("epoch %d", epoch)
                        .isTrue();
            }
            Files.delete(pipe);
        }
        eventually(
                "the last key is stored",
                () -> Files.readString(box.resolve("identity.json")).contains("\"epoch\":2"));
    }

    /** Returns a permit for each core that starts. */
    private Semaphore startHome(Path box) throws Exception {
        running.add(cluster.follow(scheduler));
        Loop loop = running.add(new Loop("home"));
        DatagramSocket socket = running.add(DatagramSocket.bind(loop, Addresses.of(scheduler.socket(0))));
        Semaphore cores = new Semaphore(0);
        running.add(new HomeHost(loop, socket, dir.join(), null, box)).start(new HomeHost.Extras() {
            @Override
            public void onStarted(Home home) {
                cores.release();
            }
        });
        return cores;
    }

    private JoinFile beforeControlMoved() {
        ClusterSpec now = dir.spec();
        List<Server> controls = TestCluster.builder().build().controls();
        return dir.join()
                .with(
                        new ClusterSpec(now.capBytesPerS(), now.regions(), now.origins(), now.ledgers(), controls),
                        dir.join().enrolmentToken());
    }
}
