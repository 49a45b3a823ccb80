package hearthcast.publisher.channel;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.client.index.Piece;
import hearthcast.client.index.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.publisher.live.LiveFiles;
import hearthcast.publisher.upload.EditionPart;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Idle playlists make the pages of text small. */
class PagerTest {
    private static final int EDITION = 7;

    private final LiveFiles files = new LiveFiles();
    private final Pager pager = new Pager(files);
    private final Map<Long, byte[]> stored = new HashMap<>();

    /** Each segment's name, by its number. */
    private final NavigableMap<Integer, String> names = new TreeMap<>();

    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void aSmallHeadAndItsPagesMakeUpTheIndexThroughAnyChanges(int seed) throws IOException {
        Random random = new Random(seed);
        grow(3_000);
        for (int step = 0; step < 60; step++) {
            int some = names.ceilingKey(random.nextInt(names.firstKey(), names.lastKey()));
            switch (random.nextInt(6)) {
                case 0 -> names.headMap(names.firstKey() + random.nextInt(300)).clear();
                case 1 -> names.remove(some);
                case 2 -> names.put(some, "ad\uD83D\uDE00" + random.nextLong() + ".ts");
                case 3 -> IntStream.range(some, some + 20).forEach(n -> names.put(n, "all.ts"));
                default -> grow(random.nextInt(900));
            }
            TitleIndex index = index();

            TitleIndex head = head(index);

            TitleIndex whole = Pager.whole(head, EDITION, stored::get);
            assertThat(whole.playlists()).isEqualTo(index.playlists());
            assertThat(whole.files()).isEqualTo(index.files());
            assertThat(head.keys(EDITION)
                            .filter(key -> SegmentKey.track(key) == 2)
                            .sorted()
                            .toArray())
                    .isEqualTo(index.keys(EDITION).sorted().toArray());
            assertThat(head.files()).hasSizeLessThan(1_100);
            assertThat(head.playlists().get("v.m3u8").length()).isLessThan(70_000);
        }
    }

    @Test
    void aSlidingWindowStoresEachSegmentInOnePageOfEachKind() throws IOException {
        grow(4_000);
        long before = head(index()).pages().pieces().count();
        for (int step = 0; step < 400; step++) {
            grow(10);
            names.headMap(names.firstKey() + 10).clear();
            head(index());
        }

        assertThat(stored.values().stream()
                        .filter(content -> content.length > 1)
                        .count())
                .isLessThan(2 * before + 6);
    }

    @Test
    void onlyAnIndexWithPagesHasAFormatThatEarlierHomesRefuse() throws IOException {
        grow(100);
        assertThat(head(index()).toBytes()).isEqualTo(index().toBytes()).startsWith(3);
        grow(2_000);
        TitleIndex head = head(index());
        assertThat(head.toBytes()).startsWith(4);

        assertThatThrownBy(() -> Pager.whole(head, EDITION, _ -> null)).isInstanceOf(Pager.Missing.class);
    }

    private void grow(int count) {
        int next = names.isEmpty() ? 0 : names.lastKey() + 1;
        IntStream.range(next, next + count).forEach(n -> names.put(n, n + ".ts"));
    }

    private TitleIndex index() {
        Map<String, String> playlists = new HashMap<>();
        IntStream.range(0, 127).forEach(n -> playlists.put("idle" + n, "#EXTM3U\n"));
        playlists.put(
                "v.m3u8",
                names.values().stream()
                        .map(name -> "#EXTINF:2,\n" + name + "\n")
                        .collect(Collectors.joining(
                                "", "#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:" + names.firstKey() + "\n", "")));
        Map<String, List<Piece>> pieces = names.keySet().stream()
                .collect(Collectors.groupingBy(
                        names::get, Collectors.mapping(n -> new Piece(10L * n, 10, 2, n), Collectors.toList())));
        return new TitleIndex("v.m3u8", playlists, pieces, List.of());
    }

    private TitleIndex head(TitleIndex index) throws IOException {
        TitleIndex head = pager.head(index, EDITION, 0);
        stored.putAll(EditionPart.read(EDITION, files.takeUnsent()));
        return TitleIndex.fromBytes(head.toBytes());
    }
}
