package hearthcast.origin.host;

import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.origin.source.SourceAccess;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.ReadBuffers;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginStoreTest {
    @TempDir
    Path folder;

    @Test
    void aPurgeFreesTheSegmentsEvenIfItsTombstoneCannotBeWrittenAndIsFinishedLater() throws Exception {
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            store.put(List.of(segment(SegmentKey.of(1, 0, 0), 100)));
            Path obstacle = Files.createFile(folder.resolve("purged"));
            assertThatThrownBy(() -> store.purge(_ -> true)).isInstanceOf(IOException.class);
            assertThat(store.newest(1)).isEmpty();
            Files.delete(obstacle);
            store.purge(_ -> true);
            assertThat(folder.resolve("purged/1")).exists();
        }
    }

    @Test
    void aPurgedTitlesIdIsNeverStoredAgainEvenAfterARestart() throws Exception {
        long key = SegmentKey.of(1, 0, 0);
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            store.put(List.of(segment(key, 100)));
            store.purge(title -> title == 1);
        }
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            assertThatThrownBy(() -> store.put(List.of(segment(key, 200)))).hasMessageContaining("has been purged");
            assertThat(store.newest(1)).isEmpty();
            store.put(List.of(segment(SegmentKey.of(2, 0, 0), 200)));
            assertThat(store.newest(2)).hasSize(1);
        }
    }

    @Test
    void aFlippedBitAnywhereInAFileOfLinksNeverGivesAnotherLinkAndCanBeMended() throws Exception {
        long key = SegmentKey.of(1, 2, 65);
        SourceLink link =
                new SourceLink(segment(key, 100).manifest(), new Location(URI.create("http://store.example/a.ts"), 7));
        Links sent = new Links(1, new Links.Permit(SourceAccess.NONE, 1, List.of()), List.of(link));
        Path file = folder.resolve("1/links/2-1");
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            store.put(sent);
            byte[] sound = Files.readAllBytes(file);
            for (int at = 0; at < sound.length; at += 7) {
                byte[] rotten = sound.clone();
                rotten[at] ^= 4;
                Files.write(file, rotten);
                List<SourceLink> read = store.allLinks(1);
                assertThat(read)
                        .allSatisfy(one ->
                                assertThat(one).usingRecursiveComparison().isEqualTo(link));
                assertThat(store.stock(1)).hasSameSizeAs(read);
            }
            store.put(sent);
            assertThat(store.stock(1)).containsExactly(key);
        }
    }

    @Test
    void checksumsSpareTheSignatureUntilTheKeysChangeAndHideNoDamage() throws Exception {
        long key = SegmentKey.of(1, 0, 0);
        Path file = folder.resolve(SegmentKey.format(key));
        AtomicInteger checks = new AtomicInteger();
        Verifier counting = (signed, segment) -> {
            checks.incrementAndGet();
            return VERIFIER.verify(signed, segment);
        };
        byte[] accepted = {1};
        ReadBuffers buffers = new ReadBuffers(1_024, 1);
        try (OriginStore store = new OriginStore(folder, counting, () -> List.of(accepted), _ -> false)) {
            Supplier<Stretch> serve = () -> store.cursor(key, 0, 32, buffers).get();
            store.put(List.of(segment(key, 1_000)));
            byte[] sound = Files.readAllBytes(file);
            int before = checks.get();
            buffers.giveBack(serve.get().bytes());
            int checksToServe = checks.get() - before;

            Files.write(file, Arrays.copyOf(sound, sound.length - 1));
            assertThat(serve.get()).as("cut short").isNull();
            for (int at = 0; at < sound.length; at += 31) {
                byte[] rotten = sound.clone();
                rotten[at] ^= 4;
                Files.write(file, rotten);
                assertThat(serve.get()).as("byte %d", at).isNull();
                assertThat(store.sizeIfUnchanged(key, buffers)).isNegative();
            }
            Files.write(file, sound);

            assumeTrue(
                    Files.getFileStore(folder).supportsFileAttributeView("user"),
                    "this file system has no extended attributes to keep checksums in");
            assertThat(checksToServe).isZero();
            accepted[0]++;
            before = checks.get();
            assertThat(serve.get()).isNotNull();
            assertThat(store.read(key)).isNotNull();
            assertThat(serve.get()).isNotNull();
            assertThat(checks).hasValue(before + 2);
            assertThat(store.sizeIfUnchanged(key, buffers)).isEqualTo(1_000);
        }
    }

    @Test
    void aFileThatCannotBeReadIsDamagedAndHidesNothingOfTheRest() throws Exception {
        long first = SegmentKey.of(1, 0, 0);
        long linked = SegmentKey.of(1, 2, 0);
        SourceLink link = new SourceLink(
                segment(linked, 100).manifest(), new Location(URI.create("http://store.example/a.ts"), 0));
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            store.put(List.of(segment(first, 100), segment(first + 1, 100)));
            store.put(new Links(1, new Links.Permit(SourceAccess.NONE, 1, List.of()), List.of(link)));
            for (String file : List.of(SegmentKey.format(first), "1/links/2-0")) {
                // A folder opens like a file, and then fails every read.
                Files.delete(folder.resolve(file));
                Files.createDirectory(folder.resolve(file));
            }

            assertThat(store.stock(1)).containsExactly(first + 1);
            assertThat(store.damaged(1)).containsExactly(first);
            assertThat(store.manifests(1, List.of(first, first + 1, linked), false))
                    .hasSize(1);
        }
    }

    @Test
    void damageIsKnownAfterARestartUnlessTheFileWasRestoredMeanwhile() throws Exception {
        long key = SegmentKey.of(1, 0, 0);
        Path file = folder.resolve(SegmentKey.format(key));
        byte[] sound;
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            store.put(List.of(segment(key, 100)));
            sound = Files.readAllBytes(file);
            Files.write(file, Arrays.copyOf(sound, sound.length - 1));
            assertThat(store.read(key)).isNull();
        }
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            assertThat(store.stock(1)).isEmpty();
            assertThat(store.manifests(1, List.of(key), false)).isEmpty();
        }
        Files.write(file, sound);
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            TestCluster.eventually("it is sound again", () -> store.stock(1).contains(key));
        }
    }

    @Test
    void aStartDeletesAbandonedDraftsAndNoneThatMayBeInUse() throws Exception {
        long first = SegmentKey.of(1, 0, 0);
        long last = SegmentKey.of(2, 0, 0);
        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            store.put(List.of(segment(first, 100), segment(last, 100)));
        }
        Path inUse = Files.writeString(folder.resolve("1/0/.draft-1"), "half");
        Path abandoned = Files.writeString(folder.resolve("2/0/.draft-2"), "half");
        FileTime longAgo = FileTime.from(Instant.now().minus(Duration.ofHours(1)));
        Files.setLastModifiedTime(abandoned, longAgo);
        Files.setLastModifiedTime(folder.resolve(SegmentKey.format(first)), longAgo);

        try (OriginStore store = new OriginStore(folder, VERIFIER, List::of, _ -> false)) {
            TestCluster.eventually("the abandoned draft is deleted", () -> !Files.exists(abandoned));
            assertThat(inUse).exists();
            assertThat(store.newest(1)).containsExactly(first);
        }
    }
}
