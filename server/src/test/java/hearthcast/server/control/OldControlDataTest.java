package hearthcast.server.control;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.ClusterFile;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Excerpt;
import hearthcast.client.directory.HomeDirectory;
import hearthcast.client.directory.Listing;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Json;
import hearthcast.common.process.Resources;
import hearthcast.core.catalog.Title;
import hearthcast.raft.StateMachine;
import hearthcast.raft.StoppedReplica;
import hearthcast.server.bootstrap.Replicas;
import hearthcast.server.migrate.Migration;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.zip.ZipEntry;
import java.util.zip.ZipInputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/**
 * What version 0.2.0 stored. It published "early", enrolled two boxes, was backed up and restored, then published "late",
 * published and purged "gone", revoked the second box and the id 5, set the cap to 80 Mbps and rotated its keys.
 */
@Timeout(120)
class OldControlDataTest {
    private static final long FIRST_BOX = Enrolled.FIRST_SERIAL;

    @TempDir
    Path temp;

    private ClusterDir dir;

    @BeforeEach
    void unpack() throws IOException {
        try (ZipInputStream zip = new ZipInputStream(getClass().getResourceAsStream("cluster-0.2.0.zip"))) {
            for (ZipEntry entry = zip.getNextEntry(); entry != null; entry = zip.getNextEntry()) {
                DurableFiles.write(temp.resolve(entry.getName()), zip.readAllBytes());
            }
        }
        Files.writeString(
                temp.resolve("c/cluster.toml"),
                ClusterFile.write(TestCluster.builder().build()));
        dir = ClusterDir.open(temp.resolve("c"));
    }

    @Test
    void itsSnapshotAndLogGiveTheVeryDirectoryThatItsNodesCached() throws Exception {
        try (Resources running = new Resources()) {
            Excerpt cached = running.add(HomeDirectory.start(dir.join(), 0, temp.resolve("b1")))
                    .listing();
            ControlState.View replayed = replayed(dir.spec().controls().getFirst());
            assertThat(replayed.version()).isEqualTo(cached.version());
            assertThat(replayed.settings().cap().originTarget()).isEqualTo(10_000_000);

            assertThat(new Migration(dir, false, _ -> {}).ofFolder()).isTrue();
            for (Server server : dir.spec().controls()) {
                running.add(ControlServer.start(dir, server.index(), dir.dataDir(server)));
            }
            ControlClient control = running.add(new ControlClient(dir, Duration.ofSeconds(60)));
            TestCluster.eventually(
                    "the leader asks origins to make room for the directory",
                    () -> control.listing().version() > cached.version());
            Listing listing = control.listing();

            assertThat(listing.settings().cap().shares().getFirst().held()).isEqualTo(10_000_000);
            assertThat(listing.settings().cap().directory().values())
                    .isNotEmpty()
                    .allMatch(share -> share.granted() == 0);
            assertThat(listing.topology()).isEqualTo(cached.topology());
            assertThat(listing.catalog().titles())
                    .containsExactlyInAnyOrderElementsOf(cached.catalog().titles())
                    .extracting(Title::name)
                    .containsExactly("early", "late");
            assertThat(listing.isPurged(listing.titleNamed("late").id() + 1)).isTrue();
            assertThat(listing.settings().cap().bytesPerS()).isEqualTo(10_000_000);
            assertThat(listing.settings().keys().masters()).containsOnlyKeys(0, 1);
            assertThat(listing.settings().keys().revoked()).containsExactly(FIRST_BOX + 1, 5L);

            control.reinstate(5);
            control.revoke(FIRST_BOX);
            assertThat(control.listing().settings().keys().revoked()).containsExactly(FIRST_BOX + 1, FIRST_BOX);
        }
    }

    @Test
    void itsBackupRestores() throws IOException {
        ControlState state = ControlState.fromBackup(
                ControlBackup.read(temp.resolve("control.json.gz")).state());
        Command resume = new Command.Found(dir.spec(), dir.initialMasterKey(), "");
        OldControlLog old = new OldControlLog();
        copy(state, old);
        old.apply(ByteBuffer.wrap(Json.MAPPER.writeValueAsBytes(new ControlEntry(1, 1, 0, resume))));
        copy(old, state);

        assertThat(state.view().pages().get(0).titles().values())
                .extracting(Title::name)
                .containsExactly("early");
        assertThat(state.view().settings().keys().masters()).containsEntry(0, dir.initialMasterKey());
        assertThat(state.apply(
                                new ControlEntry(ControlEntry.FORMAT, 2, 0, new Command.Revoke(FIRST_BOX + 1, true)),
                                true)
                        .refusal())
                .isEmpty();
    }

    /** What {@code migrate} makes of a replica, before a leader changes it. */
    private ControlState.View replayed(Server server) throws IOException {
        StoppedReplica.Seat seat =
                new StoppedReplica.Seat(dir.clusterId(), Replicas.group(server), server.index(), server.name());
        StoppedReplica stopped = new StoppedReplica(Replicas.dir(dir.dataDir(server)), seat);
        OldControlLog old = new OldControlLog();
        stopped.succeed(
                temp.resolve("replayed"),
                seat,
                stopped.history(),
                stopped.history().term(),
                false,
                old);
        ControlState state = new ControlState(() -> {});
        copy(old, state);
        return state.view();
    }

    private static void copy(StateMachine from, StateMachine to) throws IOException {
        ByteArrayOutputStream snapshot = new ByteArrayOutputStream();
        from.capture().writeTo(snapshot);
        to.restore(new ByteArrayInputStream(snapshot.toByteArray()));
    }
}
