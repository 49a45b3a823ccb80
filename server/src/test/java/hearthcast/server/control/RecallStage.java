package hearthcast.server.control;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.ServerSettings;
import hearthcast.common.io.Json;
import hearthcast.common.process.Resources;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.server.directory.DirectorySync;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.zip.GZIPInputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Execution;

/** A control that has been set back, among servers that have not. */
@Timeout(180)
@Execution(CONCURRENT)
abstract class RecallStage {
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

    DirectorySync beginEmpty(Server server) throws IOException {
        AdminServer admin = running.add(cluster.dir().startAdmin(server));
        Path disk = Files.createDirectory(temp.resolve(server.name()));
        DirectorySync sync = running.add(DirectorySync.begin(cluster.dir(), server, disk, admin));
        admin.ready();
        return sync;
    }

    void awaitProblem(Server server, String text) throws Exception {
        try (AdminClient admin = cluster.dir().asOperator()) {
            eventually(
                    text,
                    () -> admin.get(server, "/status", ServerStatus.class)
                            .problems()
                            .toString()
                            .contains(text));
        }
    }

    Listing farAhead(ServerSettings settings) throws IOException {
        return Listing.sign(
                2 * control.listing().version(),
                settings,
                Map.of(),
                cluster.dir().directorySigningKey(),
                null);
    }

    void rotate(int epoch) throws IOException {
        control.prepareEpoch();
        inForce(control.useEpoch(epoch, 0));
    }

    void inForce(long version) throws IOException {
        assertThat(control.awaitServers(version, Duration.ofSeconds(60))).isEmpty();
    }

    /** The backup, as if the leader's calendar had been so far ahead at the last change. */
    Path ahead(Duration skew) throws IOException {
        try (InputStream in = new GZIPInputStream(Files.newInputStream(backup))) {
            ControlState.Image image =
                    Json.MAPPER.treeToValue(Json.MAPPER.readTree(in).get("state"), ControlState.Image.class);
            ControlState.View view = new ControlState.View(
                    image.view().version() + skew.toMillis(),
                    image.view().settings(),
                    image.view().pages());
            return Files.write(
                    temp.resolve("ahead"),
                    ControlBackup.encode(cluster.dir().clusterId(), image.with(view, image.nextTitle())));
        }
    }
}
