package hearthcast.box;

import static hearthcast.server.control.TestCluster.eventually;
import static hearthcast.transport.media.TestSegments.VERIFIER;
import static hearthcast.transport.media.TestSegments.segment;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.Fetched;
import hearthcast.client.ViewerClient;
import hearthcast.common.io.Hours;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.scheduler.Neighbourhood;
import hearthcast.server.scheduler.Wiring;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.net.Addresses;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.LongFunction;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A cache as version 0.2.0 left it. */
class OldShelvesTest {
    private static final int SIZE = 1_000;
    private static final long FILE_BYTES = SIZE + Manifest.BYTES;
    private static final long ROOMY = 1 << 20;
    private static final int FILM = 33;
    private static final int LOW = 1;
    private static final Title TITLE = new Title(
            FILM,
            "film",
            List.of(new Track(4, SIZE, 4_000, 64, LOW), new Track(2, SIZE, 4_000, 64, Track.NONE)),
            false,
            1,
            0);

    @TempDir
    Path folder;

    private final List<Long> lost = new CopyOnWriteArrayList<>();

    @Test
    void wholeCellsAreReshelvedAndTheRestIsKeptAcrossRestarts() throws IOException {
        List<Long> stored = storeFirst(40);
        for (int start = 0; start < 3; start++) {
            try (DiskCache cache = open(ROOMY)) {
                int cells = Shelf.cells(shelf(0), Catalog.of(List.of(TITLE)));
                assertThat(cache.shelves()).isEqualTo(Map.of(shelf(0), cells, shelf(1), cells));
                assertThat(stored).allMatch(cache::has);
            }
        }
    }

    @Test
    void aCellIsNotReshelvedWithoutItsLowerTiers() throws IOException {
        storeFirst(32);
        Files.delete(folder.resolve("segments/33/1/3"));
        Files.delete(folder.resolve("segments/33/0/19"));
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.shelves()).isEqualTo(Map.of(shelf(1), Shelf.cell(TITLE, LOW)));
            assertThat(cache.segments()).isEqualTo(62);
        }
    }

    @Test
    void sparesGoOnlyAsRoomIsNeededAndNeverOnesThatTheCoreCountsOn() throws IOException {
        List<Long> stored = storeFirst(24);
        long claimed = SegmentKey.of(FILM, LOW, 23);
        long putAgain = SegmentKey.of(FILM, LOW, 22);
        long released = SegmentKey.of(FILM, LOW, 21);
        try (DiskCache cache = open(48 * FILE_BYTES)) {
            long offerBytes = cache.offerBytes();
            assertThat(cache.claimSpare(claimed)).isTrue();
            assertThat(cache.claimSpare(claimed + 1)).isFalse();
            cache.put(putAgain, segment(putAgain, SIZE));
            assertThat(cache.claimSpare(released)).isTrue();
            cache.remove(released);
            assertThat(stored).allMatch(cache::has);

            for (int sequence = 48; sequence < 62; sequence++) {
                long key = SegmentKey.of(FILM, LOW, sequence);
                cache.put(key, segment(key, SIZE));
                assertThat(cache.has(key)).isTrue();
                assertThat(cache.segments()).isBetween(47, 48);
            }
            assertThat(stored.stream().filter(cache::has).filter(key -> SegmentKey.sequence(key) >= Shelf.RUN))
                    .containsExactlyInAnyOrder(claimed, putAgain);
            assertThat(cache.offerBytes()).isEqualTo(offerBytes);
        }
        assertThat(lost).isEmpty();
        try (DiskCache cache = open(ROOMY)) {
            assertThat(cache.segments()).isEqualTo(2 * Shelf.RUN);
        }
        assertThat(folder.resolve("shelves")).hasSize(ShelfFile.bytes(1));
    }

    @Test
    void aLoweredLimitCostsSparesBeforeShelves() throws IOException {
        storeFirst(24);
        try (DiskCache cache = open(32 * FILE_BYTES)) {
            assertThat(cache.shelves()).containsOnlyKeys(shelf(0));
            assertThat(cache.segments()).isEqualTo(32);
        }
    }

    @Test
    void anUpgradedBoxLendsItsWholeRunsAndPlaysTheRestWithNoOrigin() throws Exception {
        try (Neighbourhood cluster = new Neighbourhood(folder.resolve("cluster"), Wiring.DIRECT)) {
            int film = cluster.publish("film", 40, false);
            cluster.stopOrigin();
            store(folder.resolve("box/cache"), film, 1, 20, key -> cluster.sign(key, Neighbourhood.content(key)));
            Path join = cluster.dir().joinFile();
            Household household = new Household(2, 5_000_000, 100_000_000, Hours.ALWAYS, Household.UNLIMITED);
            try (BoxProcess box = BoxProcess.start(new BoxSettings(
                            join, folder.resolve("box"), null, Addresses.LOOPBACK, null, null, household));
                    ViewerClient viewer = ViewerClient.connect(join, folder.resolve("viewer"), "north")) {
                long first = SegmentKey.of(film, 0, 0);
                Duration deadline = Duration.ofSeconds(4);
                eventually(
                        "the box lends",
                        () -> viewer.fetch(first, deadline, true, false)
                                .handle((_, refused) -> refused == null)
                                .join());
                for (long key = first; key < first + Shelf.RUN; key++) {
                    Fetched fetched = viewer.fetch(key, deadline, false, false).join();
                    assertThat(fetched.from()).isEqualTo(Fetched.From.PEER);
                    assertThat(fetched.content()).isEqualTo(Neighbourhood.content(key));
                }
                Fetched spare =
                        box.fetcher().fetch(first + 19, deadline, true, false).join();
                assertThat(spare.from()).isEqualTo(Fetched.From.CACHE);
                assertThat(spare.content()).isEqualTo(Neighbourhood.content(first + 19));
            }
        }
    }

    private List<Long> storeFirst(int segments) throws IOException {
        return store(folder, FILM, 2, segments, key -> segment(key, SIZE));
    }

    /** Writes the released formats by hand. Each of a title's first 128 segments had a shelf of its own. */
    private static List<Long> store(Path cache, int title, int tracks, int segments, LongFunction<Segment> content)
            throws IOException {
        List<Long> keys = new ArrayList<>();
        ByteBuffer list = ByteBuffer.allocate(8 + 8 * segments).put(new byte[] {'H', 'C', 'S', 1});
        IntStream.range(0, segments)
                .map(sequence -> title / 32 * 128 + (sequence + 37 * title) % 128)
                .sorted()
                .forEach(shelf -> list.putInt(shelf).putInt(1 << title % 32));
        for (int track = 0; track < tracks; track++) {
            Path files = Files.createDirectories(cache.resolve("segments/" + title + "/" + track));
            for (int sequence = 0; sequence < segments; sequence++) {
                keys.add(SegmentKey.of(title, track, sequence));
                Segment segment = content.apply(keys.getLast());
                Path file = Files.write(files.resolve(Integer.toString(sequence)), segment.manifest());
                Files.write(file, segment.content(), StandardOpenOption.APPEND);
            }
        }
        CRC32C checksum = new CRC32C();
        checksum.update(list.array(), 0, list.position());
        Files.write(
                cache.resolve("shelves"), list.putInt((int) checksum.getValue()).array());
        return keys;
    }

    private static int shelf(int run) {
        return Shelf.firstOf(FILM) + run;
    }

    private DiskCache open(long limitBytes) throws IOException {
        Catalog catalog = Catalog.of(List.of(TITLE));
        DiskCache cache = new DiskCache(folder, limitBytes, VERIFIER, () -> catalog);
        cache.onLost(lost::add);
        return cache;
    }
}
