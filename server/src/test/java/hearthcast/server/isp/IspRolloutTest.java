package hearthcast.server.isp;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.ClusterSpec;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Region;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.isp.Prefix;
import hearthcast.server.control.ControlBackup;
import hearthcast.server.control.TestCluster;
import hearthcast.server.control.TestCluster.Follower;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The table's way from control to the schedulers, and back. */
class IspRolloutTest {
    private static final Prefix LOOPBACK = PrefixText.parse("127.0.0.0/8");

    private final Resources running = new Resources();

    @TempDir
    Path temp;

    private TestCluster cluster;

    @BeforeEach
    void start() throws IOException {
        cluster = running.add(new TestCluster(
                temp.resolve("cluster"),
                TestCluster.builder().region("south", 1, 1, Region.UNLIMITED).build()));
    }

    @AfterEach
    void stop() {
        running.close();
    }

    @Test
    void itReachesSchedulersThatRestartWithoutControl() throws Exception {
        List<Server> schedulers = cluster.dir().spec().regions().getFirst().schedulers();
        long version = cluster.control().setIsps(table("red", 70_000));
        assertThat(cluster.control().listing().settings().isps()).hasSizeGreaterThan(1);
        for (Server scheduler : schedulers) {
            try (Follower first = cluster.follow(scheduler)) {
                eventually("it is stored", () -> first.sync().settledVersion() >= version);
            }
        }

        cluster.stopControl();
        DurableFiles.deleteTree(cluster.dir().dataDir(schedulers.getLast()).resolve("isps"));

        for (Server scheduler : schedulers) {
            assertThat(running.add(cluster.follow(scheduler))
                            .sync()
                            .isps()
                            .place(LOOPBACK)
                            .isp())
                    .isEqualTo("red");
        }
    }

    @Test
    void aRestoredControlHasTheBackupsTableOrTheSchedulersLaterOne() throws Exception {
        Path backup = temp.resolve("backup");
        cluster.control().setIsps(table("red", 1));
        ControlBackup.save(cluster.control(), backup);
        long version = cluster.control().setIsps(table("blue", 1));
        try (Resources servers = new Resources()) {
            for (Follower follower : cluster.followAll(servers)) {
                eventually("it has the later one", () -> follower.sync().settledVersion() >= version);
            }
            cluster.restoreControl(backup);

            assertThat(cluster.control().isps().place(LOOPBACK).isp()).isEqualTo("blue");
        }

        cluster.restoreControl(backup);
        cluster.control().resume(1_000_000L);

        assertThat(cluster.control().isps().place(LOOPBACK).isp()).isEqualTo("red");
    }

    @Test
    void ifOnlyItsNameIsLeftControlSaysHowToGoOnWithoutIt() throws Exception {
        Path backup = temp.resolve("backup");
        ControlBackup.save(cluster.control(), backup);
        long version = cluster.control().setIsps(table("blue", 1));
        ClusterSpec spec = cluster.dir().spec();
        Follower origin = running.add(cluster.follow(spec.origins().getFirst()));
        eventually("it has the table's name", () -> origin.sync().settledVersion() >= version);
        cluster.restoreControl(backup);
        cluster.control().resume(1_000_000L);

        try (AdminClient admin = AdminClient.operator(cluster.dir())) {
            eventually(
                    "control names both ways on",
                    () -> admin.get(spec.controls().getFirst(), "/status", ServerStatus.class)
                            .problems()
                            .toString()
                            .matches(".*isps load.*isps clear.*"));
        }
        cluster.control().setIsps(IspTable.NONE);

        running.add(cluster.follow(spec.regions().getFirst().schedulers().getFirst()));
    }

    @Test
    void aSchedulerWhoseTableIsDamagedStillTellsARestoredControlWhatItKnows() throws Exception {
        Path backup = temp.resolve("backup");
        Server scheduler =
                cluster.dir().spec().regions().getFirst().schedulers().getFirst();
        cluster.control().setIsps(table("red", 1));
        ControlBackup.save(cluster.control(), backup);
        long version = cluster.control().leaveOut(7);
        try (Follower only = cluster.follow(scheduler)) {
            eventually("it is stored", () -> only.sync().settledVersion() >= version);
        }
        DurableFiles.deleteTree(cluster.dir().dataDir(scheduler).resolve("isps"));
        cluster.restoreControl(backup);
        cluster.control().resume(1_000_000L);

        Follower back = running.add(cluster.follow(scheduler));

        assertThat(back.sync().listing().settings().leftOutPpm()).isEqualTo(7);
        assertThat(back.sync().isps().place(LOOPBACK).isp()).isEqualTo("red");
    }

    private static IspTable table(String isp, int rows) {
        SplittableRandom random = new SplittableRandom(1);
        Locality where = new Locality(isp, Locality.NO_REGION, true, true);
        SortedMap<Prefix, Locality> table = new TreeMap<>();
        table.put(LOOPBACK, where);
        while (table.size() < rows) {
            table.put(new Prefix(true, random.nextLong(), 0, Long.SIZE), where);
        }
        return IspTable.of(table);
    }
}
