package hearthcast.origin.host;

import static hearthcast.server.control.TestCluster.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.cluster.Role;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.upload.ClusterDestination;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.publisher.upload.Spool;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.TestSegments;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@EnabledOnOs(value = OS.LINUX, disabledReason = "it needs a second loopback address")
class SecondCopiesTest {
    @TempDir
    Path folder;

    @Test
    void anEndOnOneOriginIsNotConfirmedAndTheNextRunDeliversItThoughThatDiskIsLost() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            origins.heal();
            origins.stop(1);
            try (OriginClient first = origins.publisher()) {
                origins.record(first, true);
                assertThat(first.awaitCopies(origins.edition(), Duration.ZERO, _ -> {}))
                        .as("both segments and the last index")
                        .isEqualTo(3);
            }
            origins.swapDisk(0);
            origins.start(1);
            assertThat(origins.fewestCopies()).isZero();

            try (OriginClient again = origins.publisher()) {
                again.resume("tv", origins.control.listing());
                assertThat(again.awaitCopies(origins.edition(), Duration.ofMinutes(1), _ -> {}))
                        .isZero();
                assertThat(origins.fewestCopies()).isEqualTo(2);
                eventually("its folder is empty", () -> !again.hasSpooled());
            }
        }
    }

    @Test
    void aRunThatBeginsWithoutControlDeliversItOnceThatIsBack() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            origins.heal();
            origins.stop(1);
            try (OriginClient first = origins.publisher()) {
                origins.record(first, true);
            }
            origins.swapDisk(0);
            origins.start(1);
            origins.cluster.stopControl();

            try (ControlClient control = new ControlClient(origins.dir, Duration.ZERO);
                    ClusterDestination again = new ClusterDestination(origins.dir, control)) {
                assertThatIOException().isThrownBy(() -> again.resume("tv"));
                origins.cluster.startControl();

                eventually("both have it", () -> origins.fewestCopies() == 2);
            }
        }
    }

    @Test
    void aPublisherKnowsEachKeepersTimeEvenAfterThatHasStopped() throws Exception {
        long beforeMs = System.currentTimeMillis();
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.takeOver();
            origins.heal();
            try (OriginClient publisher = origins.publisher()) {
                eventually(
                        "both have told it",
                        () -> publisher.clocks(origins.edition()).size() == 4);
                origins.stop(1);

                assertThat(publisher.clocks(origins.edition()))
                        .containsOnlyKeys(0, 1, ~0, ~1)
                        .allSatisfy((_, ms) -> assertThat(ms).isBetween(beforeMs, System.currentTimeMillis() + 2));
            }
        }
    }

    @Test
    void theEndAlsoWaitsForWhatAnEarlierPublisherLeftOnOneOrigin() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.stop(1);
            origins.takeOver();
            origins.cut(0);
            origins.start(1);
            origins.takeOver();

            try (OriginClient last = origins.publisher()) {
                origins.record(last, true);
                eventually("only that is left", () -> last.awaitCopies(origins.edition(), Duration.ZERO, _ -> {}) == 1);
                origins.heal();
                assertThat(last.awaitCopies(origins.edition(), Duration.ofMinutes(1), _ -> {}))
                        .isZero();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void theEndSendsWhatAnotherPublisherSpooledOrSaysThatItIsLost(boolean sharesFolder) throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 2)) {
            origins.stop(1);
            origins.takeOver();
            origins.swapDisk(0);
            origins.startAll();
            origins.record(true);
            if (!sharesFolder) {
                DurableFiles.deleteTree(origins.dir.path().resolve("spool"));
            }

            try (ClusterDestination standby = new ClusterDestination(origins.dir, origins.control)) {
                if (sharesFolder) {
                    standby.awaitSecondCopy("tv", _ -> {});
                    assertThat(origins.fewestCopies()).isEqualTo(2);
                } else {
                    assertThatThrownBy(() -> standby.awaitSecondCopy("tv", _ -> {}))
                            .hasMessageStartingWith("1 segments of 'tv' are on no origin");
                }
            }
        }
    }

    @Test
    void whatHasGoneToTheDiskLeavesRoomInTheHeap() throws Exception {
        try (TestCluster cluster = new TestCluster(folder.resolve("cluster"))) {
            Signer signer = Signer.of(cluster.dir().manifestSigningKey());
            Spool spool = new Spool(folder.resolve("spool"), 15_000);
            for (long key = 0; key < 5; key++) {
                spool.add(signer.sign(key, TestSegments.bytes(10_000, key)));
                spool.save(spool.keys());
            }
            spool.forget(key -> key == 1);

            assertThat(spool.keys()).containsExactly(0L, 2L, 3L, 4L);
            assertThat(spool.read(0).content()).isEqualTo(TestSegments.bytes(10_000, 0));
            assertThat(spool.read(1)).isNull();
        }
    }

    @Test
    void aCopyThatKeepsArrivingOutlastsProbesThatFailBehindIt() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 1);
                OriginClient publisher = origins.publisher()) {
            long key = SegmentKey.of(origins.control.begin("film", "", false), 0, 0);
            publisher.put(List.of(Signer.of(origins.dir.manifestSigningKey()).sign(key, new byte[4_000_000])));
            origins.slow(0, 1_000_000);
            Server peer = origins.origin(0);
            // Its probes are refused, since no origin has this index. They begin once the copy is under way.
            Server asker = new Server(Role.ORIGIN, "", -1, peer.host(), 1, 2, 3, 0);
            try (OriginWatch watch = new OriginWatch(
                    AdminClient.server(origins.dir),
                    asker,
                    () -> origins.bytesOfCallsTo(0) > 1_000_000 ? List.of(peer) : List.of())) {
                assertThat(OtherOrigins.copies(watch, peer, List.of(key))).hasSize(1);
                eventually("its probes fail", () -> watch.isSilent(peer));
            }
        }
    }

    @Test
    void aCopyThatKeepsArrivingOutlastsTheTimeoutOfACall() throws Exception {
        try (ChangingOrigins origins = new ChangingOrigins(folder, 1);
                OriginClient publisher = origins.publisher();
                OriginWatch watch = new OriginWatch(
                        AdminClient.server(origins.dir), origins.origin(1), () -> List.of(), Duration.ofSeconds(4))) {
            long key = SegmentKey.of(origins.control.begin("film", "", false), 0, 0);
            publisher.put(List.of(Signer.of(origins.dir.manifestSigningKey()).sign(key, TwoOrigins.content(key))));
            origins.slow(0, TwoOrigins.SEGMENT_BYTES / 6);

            assertThat(OtherOrigins.copies(watch, origins.origin(0), List.of(key)))
                    .hasSize(1);
        }
    }
}
