package hearthcast.box;

import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Assembly;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.control.TestCluster;
import hearthcast.transport.media.Dialer;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.TestSegments;
import hearthcast.transport.media.Verifier;
import hearthcast.transport.media.VerifyingTransport;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskCacheTest {
    private static final Nonce LATER = new Nonce(1, 2);
    private static final int SIZE = 1_000;
    private static final int FILE_BYTES = SIZE + Manifest.BYTES;
    private static final long ROOMY = 1 << 20;
    private static final int SECOND = 1 << Shelf.TIERS;
    private static final int BOTH = 1 | SECOND;

    /** Each title has a run on each of its first 16 shelves. */
    private static final Catalog CATALOG = Catalog.of(List.of(title(0), title(1)));

    @TempDir
    Path folder;

    private volatile Catalog catalog = CATALOG;
    private final List<Long> lost = new CopyOnWriteArrayList<>();

    @Test
    void shelvesSurviveARestartAndTemporaryCopiesDoNot() throws IOException {
        long temporary = keys(9, 0).getFirst();
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
            cache.put(temporary, segment(temporary, SIZE));
            assertThat(read(cache, temporary)).isNotNull();
        }
        Files.writeString(folder.resolve("segments/0/0/.draft-123"), "half a segment");
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).isEqualTo(Map.of(shelf(3), BOTH));
            long key = keys(3, 1).getLast();
            assertThat(read(cache, key).content()).isEqualTo(segment(key, SIZE).content());
            assertThat(read(cache, temporary)).isNull();
        }
        assertThat(files()).isEqualTo(2 * Shelf.RUN);
        assertThat(lost).isEmpty();
    }

    @Test
    void aTopRungSurvivesARestartWithoutTheMiddleOne() throws IOException {
        List<Track> ladder = IntStream.of(1, 2, Track.NONE)
                .mapToObj(lower -> new Track(2, SIZE, 4_000, Shelf.RUN, lower))
                .toList();
        catalog = Catalog.of(List.of(title(0).withTracks(ladder)));
        try (DiskCache cache = open(ROOMY)) {
            Shelf.forEachSegment(shelf(0), -1, catalog, key -> cache.put(key, segment(key, SIZE)));
            cache.saveShelf(shelf(0), 0b111);
        }
        Files.delete(file(SegmentKey.of(0, 1, 5)));
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).isEqualTo(Map.of(shelf(0), 0b101));
        }
    }

    @Test
    void aDiskThatRefusesWritesThoughItHasRoomKeepsItsCache() throws IOException {
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
            Files.createDirectories(folder.resolve("probe/obstacle"));
            cache.giveWayIfFull();

            assertThat(cache.segments()).isEqualTo(2 * Shelf.RUN);
        }
    }

    @Test
    void copiesThatARetiredKeySignedAreReportedLostWithoutBeingAskedFor() throws Exception {
        Verifier afterRetirement = (signed, key) -> SegmentKey.title(key) == 0 ? null : VERIFIER.verify(signed, key);
        Path marker = folder.resolve("retired-keys");
        try (DiskCache cache = open(ROOMY);
                RetiredCopies copies = new RetiredCopies(cache, afterRetirement, marker)) {
            fill(cache, 3);

            copies.onRetired(1);

            TestCluster.eventually("the pass has ended", () -> Files.exists(marker));
            assertThat(lost).containsExactlyInAnyOrderElementsOf(keys(3, 0));
            assertThat(cache.segments()).isEqualTo(Shelf.RUN);
        }
    }

    @Test
    void aBoxThatHasForgottenARetirementDoesNotJudgeItsCopiesByTheOldKey() throws IOException {
        Path marker = Files.writeString(folder.resolve("retired-keys"), "1");
        try (DiskCache cache = open(ROOMY);
                RetiredCopies copies = new RetiredCopies(cache, VERIFIER, marker)) {
            assertThat(copies.onRetired(0)).isFalse();
            assertThat(copies.onRetired(1)).isFalse();
            assertThat(copies.onRetired(2)).isTrue();
        }
    }

    @Test
    void aTitleThatLeavesAShelfIsDeleted() throws IOException {
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
            fill(cache, 4);
            cache.saveShelf(shelf(3), SECOND);
            cache.saveShelf(shelf(4), 0);
            assertThat(cache.usedBytes()).isEqualTo(Shelf.RUN * FILE_BYTES);
        }
        assertThat(files()).isEqualTo(Shelf.RUN);
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).isEqualTo(Map.of(shelf(3), SECOND));
        }
    }

    @Test
    void aMissingFileCostsOnlyItsTitleAndADamagedOneIsNeverServed() throws IOException {
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
        }
        Files.delete(file(keys(3, 0).getFirst()));
        long rotten = keys(3, 1).getFirst();
        byte[] bytes = Files.readAllBytes(file(rotten));
        bytes[bytes.length - 1] ^= 1;
        Files.write(file(rotten), bytes);

        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).isEqualTo(Map.of(shelf(3), SECOND));
            assertThat(read(cache, rotten)).isNull();
            assertThat(lost).containsExactly(rotten);

            cache.put(rotten, segment(rotten, SIZE));
        }
        try (DiskCache cache = open(ROOMY)) {
            assertThat(read(cache, rotten)).isNotNull();
        }
    }

    @Test
    void anUploadReadsALittleAtATimeAndStopsAtTheDamage() throws Exception {
        Segment big = segment(7, 2_000_000);
        DiskCache cache = open(4 * ROOMY);
        cache.put(7, big);
        TestCluster.eventually("the segment is on disk", () -> !cache.isBusy());
        byte[] bytes = Files.readAllBytes(file(7));
        bytes[Manifest.BYTES + 1_000_001] ^= 1;
        Files.write(file(7), bytes);

        SegmentStore.Reader reader = cache.reader(7, 2, 32);
        ByteArrayOutputStream sent = new ByteArrayOutputStream();
        for (Stretch stretch = next(reader); stretch != null; stretch = next(reader)) {
            assertThat(stretch.bytes().length).isLessThanOrEqualTo(128 << 10);
            sent.write(stretch.bytes(), stretch.offset(), stretch.length());
        }
        cache.close();
        assertThat(sent.toByteArray()).isEqualTo(Arrays.copyOfRange(big.content(), 125_000, 1_000_000));
        assertThat(lost).containsExactly(7L);
    }

    @Test
    void aDamagedShelfFileStartsAnEmptyCache() throws IOException {
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
        }
        byte[] bytes = Files.readAllBytes(folder.resolve("shelves"));
        bytes[7] ^= 1;
        Files.write(folder.resolve("shelves"), bytes);
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).isEmpty();
        }
        assertThat(files()).isZero();
    }

    @Test
    void theLimitHoldsWhateverTheCoreAsksAndAfterItIsLowered() throws IOException {
        try (DiskCache cache = open(4L * Shelf.RUN * FILE_BYTES)) {
            fill(cache, 3);
            fill(cache, 4);
            long extra = keys(5, 0).getFirst();
            cache.put(extra, segment(extra, SIZE));
            assertThat(lost).containsExactly(extra);
            assertThat(cache.offerBytes()).isLessThan(cache.usedBytes());
        }
        assertThat(files()).isEqualTo(4 * Shelf.RUN);
        try (DiskCache cache = open((2L * Shelf.RUN + 1) * FILE_BYTES)) {
            assertThat(cache.shelves()).hasSize(1);
        }
        assertThat(files()).isEqualTo(2 * Shelf.RUN);
    }

    @Test
    void aFailedWriteIsReportedAndLowersTheOffer() throws IOException {
        long key = keys(3, 0).getFirst();
        DiskCache cache = open(ROOMY);
        Files.writeString(folder.resolve("segments/0"), "a file where a folder belongs");
        cache.put(key, segment(key, SIZE));
        cache.close();

        assertThat(lost).containsExactly(key);
        assertThat(cache.isInTrouble()).isTrue();
        assertThat(cache.offerBytes()).isZero();
    }

    @Test
    void aSegmentOverTheCachesOwnLimitLowersTheOfferButIsNotBlamedOnTheDisk() throws IOException {
        long key = keys(3, 0).getFirst();
        try (DiskCache cache = open(SIZE)) {
            cache.put(key, segment(key, SIZE));

            assertThat(cache.offerBytes()).isZero();
            assertThat(cache.isInTrouble()).isFalse();
        }
    }

    @Test
    void relayedChunksAreServedFromMemoryAndNeverWritten() throws IOException {
        Segment whole = segment(7, 32_000);
        try (DiskCache cache = open(ROOMY)) {
            cache.relay(7, 8, 16, new Segment(whole.manifest(), Arrays.copyOfRange(whole.content(), 8_000, 16_000)));

            Stretch some = next(cache.reader(7, 10, 12));
            assertThat(Arrays.copyOfRange(some.bytes(), some.offset(), some.offset() + some.length()))
                    .isEqualTo(Arrays.copyOfRange(whole.content(), 10_000, 12_000));
            assertThat(some.segmentBytes()).isEqualTo(32_000);
            assertThat(next(cache.reader(7, 10, 17))).isNull();
            assertThat(cache.usedBytes()).isZero();

            cache.unrelay(7, 8);
            assertThat(next(cache.reader(7, 10, 12))).isNull();
            assertThat(cache.relayedBytes()).isZero();
        }
        assertThat(files()).isZero();
    }

    @Test
    void relayedChunksPastTheirLimitPushTheOldestOutAndTheCoreIsTold() throws IOException {
        try (DiskCache cache = new DiskCache(folder, ROOMY, 2 * SIZE, VERIFIER, () -> catalog, _ -> {})) {
            cache.onLost(lost::add);
            for (long key = 0; key < 3; key++) {
                cache.relay(key, 0, 32, segment(key, SIZE));
            }
            assertThat(cache.relayedBytes()).isEqualTo(2 * SIZE);
            assertThat(next(cache.reader(0, 0, 32))).isNull();
            assertThat(next(cache.reader(1, 0, 32))).isNotNull();
            assertThat(lost).containsExactly(0L);
        }
    }

    @Test
    void aSavedRunOutlastsARestartAndItsShelf() throws IOException {
        long kept = SegmentKey.of(0, 0, Shelf.RUN);
        long released = SegmentKey.of(1, 0, Shelf.RUN);
        try (DiskCache cache = open(ROOMY)) {
            copy(cache, kept);
            copy(cache, released);
            cache.saveRun(released, false);
            cache.saveShelf(Shelf.of(kept), 1);
            cache.saveShelf(Shelf.of(kept), 0);
        }
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.runs()).containsExactly(kept);
            assertThat(read(cache, kept + Shelf.RUN - 1)).isNotNull();
        }
        assertThat(files()).isEqualTo(Shelf.RUN);
    }

    @Test
    void runsGoIfIncompleteOrPastALoweredLimitOrTheirListIsDamagedAndShelvesStay() throws IOException {
        List<Long> runs = List.of(0L, 16L, 32L);
        try (DiskCache cache = open(ROOMY)) {
            Shelf.forEachSegment(Shelf.of(48), 1, CATALOG, key -> cache.put(key, segment(key, SIZE)));
            cache.saveShelf(Shelf.of(48), 1);
            runs.forEach(first -> copy(cache, first));
        }
        Files.delete(file(40));
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.runs()).containsExactly(0L, 16L);
        }
        try (DiskCache cache = open(2L * Shelf.RUN * FILE_BYTES)) {
            assertThat(cache.runs()).containsExactly(16L);
        }
        byte[] bytes = Files.readAllBytes(folder.resolve("runs"));
        bytes[bytes.length - 1] ^= 1;
        Files.write(folder.resolve("runs"), bytes);
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.runs()).isEmpty();
            assertThat(cache.shelves()).isEqualTo(Map.of(Shelf.of(48), 1));
        }
        assertThat(files()).isEqualTo(Shelf.RUN);
    }

    @Test
    void aTitleThatLeavesTheCatalogueLeavesTheDisk() throws IOException {
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
            catalog = Catalog.of(List.of(title(1)));
            cache.dropUnpublished();
        }
        assertThat(files()).isEqualTo(Shelf.RUN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void anIdThatGoesToAnotherEditionIsEmptiedAndTheCoreIsTold(boolean whileOff) throws IOException {
        Catalog reused = Catalog.of(List.of(title(0).withNonce(LATER), title(1)));
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
        }
        catalog = whileOff ? reused : catalog;
        try (DiskCache cache = open(ROOMY)) {
            cache.relay(200, 0, 32, segment(200, SIZE));
            lost.clear();
            catalog = reused;
            cache.dropUnpublished();

            assertThat(lost).containsExactlyInAnyOrderElementsOf(keys(3, 0));
            assertThat(cache.keys())
                    .containsOnly(keys(3, 1).stream().mapToLong(key -> key).toArray());
            assertThat(cache.relayedBytes()).isZero();
        }
        assertThat(files()).isEqualTo(Shelf.RUN);
    }

    @Test
    void aSegmentOfTheNewEditionTakesThePlaceOfTheOldAndALateOneOfTheOldIsNotKept() throws IOException {
        long key = keys(3, 0).getFirst();
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
            catalog = Catalog.of(List.of(title(0).withNonce(LATER), title(1)));
            cache.put(key, segment(key, LATER, SIZE));
            cache.put(key + 1, segment(key + 1, SIZE));

            assertThat(read(cache, key).content())
                    .isEqualTo(segment(key, LATER, SIZE).content());
            assertThat(read(cache, key + 1)).isNull();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"shelves", "runs"})
    void aListThatCannotBeReadCostsNoSegment(String list) throws IOException {
        try (DiskCache cache = open(ROOMY)) {
            fill(cache, 3);
            copy(cache, 0);
        }
        long before = files();
        Files.delete(folder.resolve(list));
        Files.createDirectory(folder.resolve(list));

        open(ROOMY).close();
        open(ROOMY).close();
        assertThat(files()).isEqualTo(before);
    }

    @Test
    void sliversOfChunksAndOfParitySurviveARestartAndAreCheckedAsTheyAreRead() throws IOException {
        int size = 200_000;
        catalog = Catalog.of(List.of(title(0).withTracks(List.of(new Track(1_600, size, 1_000, 1, Track.NONE)))
                .withNonce(LATER)
                .withParity(true)));
        Segment whole = TestSegments.SIGNER.sign(0, LATER, TestSegments.bytes(size, 1), true);
        Dialer sendsAll = (_, _, _, _, receiver) -> {
            receiver.onBytes(ByteBuffer.wrap(SegmentCodec.encode(List.of(whole))));
            return _ -> {};
        };
        Assembly assembly = new VerifyingTransport(sendsAll, VERIFIER).assemble(0);
        assembly.fetch(1, TestSegments.ticket(0), 0, 32, _ -> {});
        try (DiskCache cache = open(ROOMY)) {
            for (int sliver : List.of(2, 11)) {
                cache.put(Sliver.key(0, sliver), assembly.part(4 * sliver, 4 * sliver + 4));
                cache.saveShelf(Shelf.sliver(shelf(0), sliver), 1);
            }
        }

        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).containsOnlyKeys(Shelf.sliver(shelf(0), 2), Shelf.sliver(shelf(0), 11));
            assertThat(cache.usedBytes()).isLessThan(size / 4 + 2_000);
            assertThat(next(cache.reader(0, 9, 11)).copy().bytes())
                    .isEqualTo(assembly.part(9, 11).content());
            assertThat(next(cache.reader(0, 45, 48)).copy().bytes())
                    .isEqualTo(assembly.part(45, 48).content());
            assertThat(next(cache.reader(0, 8, 13))).isNull();
            assertThat(read(cache, 0)).isNull();
            assertThat(lost).isEmpty();

            byte[] bytes = Files.readAllBytes(file(Sliver.key(0, 11)));
            bytes[Manifest.BYTES] ^= 1;
            Files.write(file(Sliver.key(0, 11)), bytes);
            assertThat(next(cache.reader(0, 44, 48))).isNull();
            assertThat(lost).containsExactly(Sliver.key(0, 11));
        }
    }

    private boolean isListed(Manifest claim) {
        Title title = catalog.title(SegmentKey.title(claim.segment()));
        return title == null || title.nonce().equals(claim.nonce());
    }

    private DiskCache open(long limitBytes) throws IOException {
        DiskCache cache = new DiskCache(folder, limitBytes, VERIFIER.within(this::isListed), () -> catalog);
        cache.onLost(lost::add);
        return cache;
    }

    private static int shelf(int nth) {
        return Shelf.firstOf(0) + nth;
    }

    private static void fill(DiskCache cache, int shelf) {
        for (int title = 0; title < 2; title++) {
            keys(shelf, title).forEach(key -> cache.put(key, segment(key, SIZE)));
        }
        cache.saveShelf(shelf(shelf), BOTH);
    }

    private static void copy(DiskCache cache, long first) {
        Reel.run(CATALOG, first).forEach(key -> cache.put(key, segment(key, SIZE)));
        cache.saveRun(first, true);
    }

    private static Segment read(DiskCache cache, long key) {
        CompletableFuture<Segment> done = new CompletableFuture<>();
        cache.read(key, done::complete);
        return done.join();
    }

    private static Stretch next(SegmentStore.Reader reader) {
        CompletableFuture<Stretch> done = new CompletableFuture<>();
        reader.next(done::complete);
        return done.join();
    }

    private static List<Long> keys(int shelf, int title) {
        List<Long> keys = new ArrayList<>();
        Shelf.forEachSegment(shelf(shelf), 1 << title * Shelf.TIERS, CATALOG, keys::add);
        return keys;
    }

    private static Title title(int id) {
        return new Title(id, "t" + id, List.of(new Track(2, SIZE, 4_000, 256, Track.NONE)), false, 0.5, 0);
    }

    private Path file(long key) {
        return folder.resolve("segments").resolve(SegmentKey.format(key));
    }

    private long files() throws IOException {
        try (Stream<Path> tree = Files.walk(folder.resolve("segments"))) {
            return tree.filter(Files::isRegularFile).count();
        }
    }
}
