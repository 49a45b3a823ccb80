package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A control that is set back, among servers that are not. */
@Timeout(180)
abstract class RestoreFixture {
    static final long STATED_CAP = 5_000_000;
    static final String OLD_CDN = "https://old.example/a/";
    static final String NEW_CDN = "https://new.example/a/";

    final Resources running = new Resources();

    @TempDir
    Path temp;

    TestCluster cluster;
    ControlClient control;
    Path backup;

    @BeforeEach
    void start() throws IOException {
        cluster = running.add(new TestCluster(temp.resolve("cluster")));
        control = cluster.control();
        backup = temp.resolve("backup");
    }

    @AfterEach
    void stop() {
        running.close();
    }

    void restoreAmongEmptyServersBut(List<Server> kept) throws IOException {
        cluster.stopControl();
        for (Server server : cluster.dir().spec().servers()) {
            if (server.role() != Role.CONTROL && !kept.contains(server)) {
                beginEmpty(server);
            }
        }
        cluster.restoreControl(backup);
    }

    DirectorySync beginEmpty(Server server) throws IOException {
        return begin(server, Files.createDirectory(temp.resolve(server.name())));
    }

    DirectorySync begin(Server server, Path disk) throws IOException {
        AdminServer admin = running.add(AdminServer.start(cluster.dir(), server));
        DirectorySync sync = running.add(DirectorySync.begin(cluster.dir(), server, disk, admin));
        admin.ready();
        return sync;
    }

    void awaitProblem(Server server, String text) throws Exception {
        try (AdminClient admin = AdminClient.operator(cluster.dir())) {
            eventually(
                    text,
                    () -> admin.get(server, "/status", ServerStatus.class)
                            .problems()
                            .toString()
                            .contains(text));
        }
    }

    void rotate(int epoch) throws IOException {
        control.prepareEpoch();
        inForce(control.useEpoch(epoch, 0));
    }

    void inForce(long version) throws IOException {
        assertThat(control.awaitServers(version, Duration.ofSeconds(60))).isEmpty();
    }
}
