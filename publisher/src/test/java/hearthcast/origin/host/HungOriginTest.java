package hearthcast.origin.host;

import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeout;

import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.upload.Claim;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.transport.media.SegmentCodec;
import java.io.Closeable;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An origin that answers its probes while its disk hangs. A named pipe hangs whoever opens it. */
@EnabledOnOs(OS.LINUX)
class HungOriginTest {
    /** Under the time that a call is given. */
    private static final Duration BEFORE_THE_CALL_ENDS = Duration.ofSeconds(24);

    @Test
    void anUploadLeavesAnOriginWhoseDiskHangsForOneThatIsWell(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            cluster.startBoth();
            long key = SegmentKey.of(cluster.control.begin("tv", "", false), 0, 0);
            Path pipe = cluster.file(0, key);
            Files.createDirectories(pipe.getParent());
            assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                    .isZero();

            try (OriginClient publisher = OriginClient.open(cluster.dir)) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.put(List.of(cluster.sign(key))));

                assertThat(cluster.file(1, key)).isRegularFile();
                cluster.awaitProblem(0, "a write has not returned");
            } finally {
                try (FileChannel _ = FileChannel.open(pipe, READ, WRITE)) {
                    Files.delete(pipe);
                }
            }
        }
    }

    @Test
    void itDoesSoThoughTheOtherFailedAWhileAgo(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            cluster.startBoth();
            long first = SegmentKey.of(cluster.control.begin("tv", "", false), 0, 0);
            long second = first + 1;
            try (OriginClient publisher = OriginClient.open(cluster.dir)) {
                try (var _ = hang(cluster.file(0, first))) {
                    publisher.put(List.of(cluster.sign(first)));
                }
                Thread.sleep(DiskWatch.LONGEST_WRITE.plusSeconds(2)); // Until its disk counts as quick again.

                try (var _ = hang(cluster.file(1, second))) {
                    assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.put(List.of(cluster.sign(second))));
                }
                assertThat(cluster.file(0, second)).isRegularFile();
            }
        }
    }

    @Test
    void itDoesSoIfTheDiskHangsAtTheTerm(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            cluster.startBoth();
            int id = cluster.control.begin("tv", "", false);
            long key = SegmentKey.of(id, 0, 0);
            Path term = cluster.file(0, key).getParent().getParent().resolveSibling("terms/" + id);

            try (OriginClient publisher = OriginClient.open(cluster.dir);
                    var _ = hang(term)) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.put(List.of(cluster.sign(key))));

                assertThat(cluster.file(1, key)).isRegularFile();
            }
        }
    }

    @Test
    void aTrimDoesNotWaitForADiskThatHangsInAListing(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            int id = cluster.control.begin("tv", "", false);
            Path track = cluster.file(0, SegmentKey.of(id, 0, 0)).getParent();

            try (OriginClient publisher = OriginClient.open(cluster.dir);
                    var _ = hang(track)) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.trim(id, 0, 1));
            }
        }
    }

    @Test
    void anUploadLeavesADiskThatHangsWhileTheTermIsConfirmed(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            int id = cluster.control.begin("tv", "", false);
            long key = SegmentKey.of(id, TrackLayout.FIRST_MEDIA_TRACK, 0);
            try (OriginClient publisher = OriginClient.open(cluster.dir)) {
                putAtBoth(cluster, publisher, SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0));
            }
            cluster.stop(0);
            cluster.start(0);
            cluster.awaitHealthy(0);
            Path otherTrack = cluster.file(0, SegmentKey.of(id, TrackLayout.FIRST_MEDIA_TRACK + 1, 0))
                    .getParent();

            try (OriginClient publisher = OriginClient.open(cluster.dir);
                    var _ = hang(otherTrack)) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.putInTerm(List.of(cluster.sign(key)), 0));

                assertThat(cluster.file(1, key)).isRegularFile();
            }
        }
    }

    @Test
    void anUploadReturnsToAnOriginThatFailedJustBeforeTheOtherHung(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ExecutorService caller = Executors.newSingleThreadExecutor()) {
            long key = SegmentKey.of(cluster.control.begin("tv", "", false), 0, 0);
            Path obstacle = cluster.file(0, key).getParent();
            Files.createDirectories(obstacle.getParent());
            Files.createFile(obstacle);

            try (OriginClient publisher = OriginClient.open(cluster.dir);
                    var _ = hang(cluster.file(1, key))) {
                publisher.newest(SegmentKey.title(key)); // Only a client that has had an answer persists.
                var _ = caller.submit(() -> {
                    while (cluster.status(1).problems().stream().noneMatch(text -> text.contains("a write has not"))) {
                        Thread.sleep(100);
                    }
                    return Files.deleteIfExists(obstacle);
                });
                OriginClient.Attempt<Long> upload = () -> {
                    publisher.put(List.of(cluster.sign(key)));
                    return key;
                };
                try {
                    assertTimeout(BEFORE_THE_CALL_ENDS, () -> publisher.persist(upload, _ -> {}));
                } finally {
                    caller.shutdownNow();
                }
            }
        }
    }

    @Test
    void aStandbysClaimDoesNotWaitForADiskThatHangs(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            int id = cluster.control.begin("tv", "", false);

            try (OriginClient standby = OriginClient.open(cluster.dir);
                    var _ = hang(cluster.data(0, "segments/terms/" + id))) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> standby.fence().claim(id));
            }
        }
    }

    @Test
    void questionsPassOverADiskThatHangsInAListingAndNoClaimIsGranted(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                OriginClient standby = OriginClient.open(cluster.dir)) {
            int id = cluster.control.begin("tv", "", false);
            long index = SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0);
            putAtBoth(cluster, standby, index);

            try (var _ = hang(cluster.file(0, SegmentKey.of(id, TrackLayout.FIRST_MEDIA_TRACK, 0))
                    .getParent())) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> {
                    assertThat(standby.newest(id)).containsValue(index);
                    assertThat(standby.newest(id)).containsValue(index);
                    assertThat(standby.fence().claim(id)).isNull();
                });
            }
        }
    }

    @Test
    void neitherAReadNorAPublishersLastLookWaitsForADiskThatHangs(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder)) {
            int id = cluster.control.begin("tv", "", false);
            long key = SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0);

            try (var _ = hang(cluster.file(0, key));
                    var _ = hang(cluster.file(0, SegmentKey.of(id, TrackLayout.FIRST_MEDIA_TRACK, 0))
                            .getParent())) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> {
                    try (OriginClient publisher = OriginClient.open(cluster.dir)) {
                        publisher.putUnlisted(List.of(cluster.sign(key)));
                        assertThat(publisher.read(key)).isNotNull();
                    }
                });
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anUploadsChecksDoNotWaitForADiskThatHangs(boolean inListing, @TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                OriginClient publisher = OriginClient.open(cluster.dir)) {
            int id = cluster.control.begin("film", "", false);
            long held = SegmentKey.of(id, 0, 0);
            long other = SegmentKey.of(id, 1, 0);
            putAtBoth(cluster, publisher, held);

            try (var _ = hang(inListing ? cluster.file(0, other).getParent() : cluster.file(0, other))) {
                assertTimeout(BEFORE_THE_CALL_ENDS, () -> {
                    publisher.hashes(List.of(held, other), Nonce.NONE, _ -> {});
                    assertThat(publisher.stock(id)).contains(held);
                });
            }
        }
    }

    @Test
    void aClaimWaitsForADiskThatIsOnlySlow(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                OriginClient standby = OriginClient.open(cluster.dir);
                ExecutorService caller = Executors.newSingleThreadExecutor()) {
            int id = cluster.control.begin("tv", "", false);
            putAtBoth(cluster, standby, SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0));

            Future<Claim> claim;
            try (var _ = hang(cluster.data(0, "segments/terms/" + id))) {
                claim = caller.submit(() -> standby.fence().claim(id));
                Thread.sleep(3_500); // An upload would have left it by now.
            }

            assertThat(claim.get()).isNotNull();
        }
    }

    @Test
    void theOnlyOriginInReachIsAskedThoughItsDiskIsStuck(@TempDir Path folder) throws Exception {
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ExecutorService caller = Executors.newSingleThreadExecutor()) {
            int id = cluster.control.begin("tv", "", false);
            long key = SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0);
            cluster.stop(1);

            try (OriginClient publisher = OriginClient.open(cluster.dir)) {
                publisher.put(List.of(cluster.sign(key)));
                try (var _ = hang(cluster.data(0, "segments/terms/" + id))) {
                    var _ = caller.submit(() -> publisher.fence().claim(id));
                    cluster.awaitProblem(0, "has not returned");

                    try (OriginClient standby = OriginClient.open(cluster.dir)) {
                        assertThat(standby.allAnswer()).isFalse(); // It has had its first probes.
                        assertThat(standby.newest(id)).containsValue(key);
                    }
                }
            }
        }
    }

    /** An origin that has just started may not have heard the other yet, and then passes nothing on. */
    private static void putAtBoth(TwoOrigins cluster, OriginClient publisher, long key) throws Exception {
        publisher.put(List.of(cluster.sign(key)));
        publisher.putAt(cluster.origin(0).name(), List.of(cluster.sign(key)), false);
        publisher.putAt(cluster.origin(1).name(), List.of(cluster.sign(key)), false);
    }

    /** Whoever opens the file waits until this is closed. */
    static Closeable hang(Path file) throws Exception {
        Files.createDirectories(file.getParent());
        assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor())
                .isZero();
        return () -> {
            try (FileChannel _ = FileChannel.open(file, READ, WRITE)) {
                Files.delete(file);
            }
        };
    }

    @Test
    void anOriginAnswersThoughMoreWritesHangThanItHasCores(@TempDir Path folder) throws Exception {
        List<Path> pipes = new ArrayList<>();
        try (TwoOrigins cluster = new TwoOrigins(folder);
                ExecutorService callers = Executors.newCachedThreadPool()) {
            int id = cluster.control.begin("tv", "", false);
            try {
                for (int n = 0; n <= Math.min(256, Runtime.getRuntime().availableProcessors()); n++) {
                    long key = SegmentKey.of(id, 0, n);
                    Files.createDirectories(cluster.file(0, key).getParent());
                    assertThat(new ProcessBuilder("mkfifo", cluster.file(0, key).toString())
                                    .start()
                                    .waitFor())
                            .isZero();
                    pipes.add(cluster.file(0, key));
                    byte[] body = SegmentCodec.encode(List.of(cluster.sign(key)));
                    var _ = callers.submit(
                            () -> cluster.admin.send(cluster.origin(0), "PUT", OriginRoutes.COPIES, body));
                }

                cluster.awaitProblem(0, "a write has not returned");
            } finally {
                for (Path pipe : pipes) {
                    try (FileChannel _ = FileChannel.open(pipe, READ, WRITE)) {
                        Files.delete(pipe);
                    }
                }
            }
        }
    }
}
