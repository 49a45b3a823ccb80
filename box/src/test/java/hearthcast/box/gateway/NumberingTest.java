package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.hls.Piece;
import hearthcast.client.hls.PlaylistLine;
import hearthcast.client.hls.TitleIndex;
import hearthcast.core.catalog.SegmentKey;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

/** A segment is written as its encoder's letter and a file's number, after a bar if it is discontinuous. */
class NumberingTest {
    private static final String LOW = "low/live.m3u8";
    private static final String HIGH = "high/live.m3u8";

    private final Numbering numbering = new Numbering(_ -> true, Numbering.Shifts.NONE, _ -> {}, 0);
    private int indexes;

    @Test
    void aStandbyThatAdoptedAnOlderWindowIsNumberedOnFromWhatPlayersHad() {
        show(0, 7, "e7 e8 e9 e10");
        assertThat(show(1, 5, "e5 e6 e7 |w30")).isEqualTo("11/1=w30");
        assertThat(show(1, 7, "e7 |w30 w31 w32")).isEqualTo("11/1=w30 12/1=w31 13/1=w32");
        assertThat(show(2, 8, "|w30 w31 w32 w33")).isEqualTo("11/1=w30 12/1=w31 13/1=w32 14/1=w33");
    }

    @Test
    void theSameNamesWithOtherBytesGetOtherNumbers() {
        show(0, 1, "e1 e2 e3 e4");
        assertThat(show(1, 1, "w1 w2 w3 w4")).isEqualTo("5/1=w2 6/1=w3 7/1=w4");
        assertThat(show(1, 3, "w3 w4 w5 w6")).isEqualTo("6/1=w3 7/1=w4 8/1=w5 9/1=w6");
    }

    @Test
    void anEditionThatCarriesOnIsSentAsPublished() {
        show(0, 1, "e1 e2 e3");
        Contents next = contents(1, Map.of(LOW, playlist(2, "e2 e3 |w9")));
        assertThat(numbering.show(next, LOW).document()).isSameAs(next.document(LOW));
    }

    @Test
    void anEditionWhoseNumbersHaveOnlyJumpedAheadGetsADiscontinuity() {
        show(0, 100, "e100 e101");
        assertThat(show(1, 160, "w160")).isEqualTo("102/1=w160");
    }

    @Test
    void aRequestThatWasOvertakenDoesNotGoBack() {
        Contents slow = contents(0, Map.of(LOW, playlist(2, "e2 e3")));
        show(0, 3, "e3 e4");
        assertThat(numbered(numbering.show(slow, LOW))).isEqualTo("3/0=e3 4/0=e4");
        show(1, 0, "w0");
        assertThat(numbered(numbering.show(slow, LOW))).isEqualTo("5/1=w0");
        assertThat(numbering.show(slow, LOW).edition()).isEqualTo(1);
    }

    @Test
    void rungsStayNumberedAlikeWhetherOrNotTheyWereAskedFor() {
        numbering.show(contents(0, Map.of(LOW, playlist(7, "e7 e8"), HIGH, playlist(7, "E7 E8 E9"))), LOW);
        Contents next = contents(1, Map.of(LOW, playlist(3, "e3 |w1"), HIGH, playlist(3, "E3 |W1")));
        assertThat(numbered(numbering.show(next, LOW))).isEqualTo("10/1=w1");
        assertThat(numbered(numbering.show(next, HIGH))).isEqualTo("10/1=W1");
    }

    @Test
    void aChannelThatNobodyAsksForIsForgotten() {
        show(0, 7, "e7 e8");
        numbering.onAsked(Numbering.FORGOTTEN_AFTER.toNanos());
        assertThat(show(1, 0, "w0")).isEqualTo("9/1=w0");
        numbering.onAsked(3 * Numbering.FORGOTTEN_AFTER.toNanos());
        assertThat(show(1, 0, "w0 w1")).isEqualTo("0/0=w0 1/0=w1");
    }

    @Test
    void aRenumberedSegmentKeepsItsKeyIvMapRangeAndDate() {
        show(0, 7, "e7 e8");
        String text = """
                #EXTM3U
                #EXT-X-TARGETDURATION:2
                #EXT-X-MAP:URI="init.mp4"
                #EXT-X-KEY:METHOD=AES-128,URI="k.key"
                #EXT-X-PROGRAM-DATE-TIME:2026-01-01T00:00:00Z
                #EXTINF:2,
                #EXT-X-BYTERANGE:100@50
                all.mp4
                #EXT-X-DISCONTINUITY
                #EXTINF:2,
                #EXT-X-BYTERANGE:70
                all.mp4
                #EXT-X-ENDLIST
                """;
        assertThat(numbering
                        .show(contents(1, Map.of(LOW, text)), LOW)
                        .document()
                        .text())
                .isEqualTo("""
                #EXTM3U
                #EXT-X-TARGETDURATION:2
                #EXT-X-MEDIA-SEQUENCE:9
                #EXT-X-DISCONTINUITY-SEQUENCE:0
                #EXT-X-MAP:URI="init.mp4"
                #EXT-X-KEY:METHOD=AES-128,URI="k.key"
                #EXT-X-DISCONTINUITY
                #EXT-X-PROGRAM-DATE-TIME:2026-01-01T00:00:02Z
                #EXTINF:2,
                #EXT-X-BYTERANGE:70@150
                #EXT-X-KEY:METHOD=AES-128,URI="k.key",IV=0x00000000000000000000000000000001
                all.mp4
                #EXT-X-ENDLIST
                """);
    }

    @Test
    void throughAnyTakeoversAPlaylistNeverGoesBackAndANumberKeepsItsSegment() {
        Random random = new Random(1);
        List<String> history = new ArrayList<>(List.of("a0"));
        Map<Long, String> known = new HashMap<>();
        long first = 0;
        for (int step = 0, edition = 0, window = 6; step < 3000; step++) {
            boolean isTakeover = random.nextInt(4) == 0;
            if (isTakeover) {
                edition++;
                window = 3 + random.nextInt(6);
                history.subList(Math.max(1, history.size() - random.nextInt(8)), history.size())
                        .clear();
            }
            for (int more = random.nextInt(4); more > 0; more--) {
                history.add((random.nextInt(5) == 0 ? "|" : "") + (char) ('a' + edition % 26) + history.size());
            }
            int from = Math.max(0, history.size() - window);
            long before = history.stream()
                    .limit(from)
                    .filter(one -> one.startsWith("|"))
                    .count();
            String text = playlist(from, String.join(" ", history.subList(from, history.size())))
                    .replace("#EXTM3U\n", "#EXTM3U\n#EXT-X-DISCONTINUITY-SEQUENCE:" + before + "\n");
            List<String> listed = List.of(numbered(numbering.show(contents(edition, Map.of(LOW, text)), LOW))
                    .split(" ", -1));
            assertThat(listed.getLast()).endsWith("=" + history.getLast().replace("|", ""));
            assertThat(number(listed.getFirst())).isGreaterThanOrEqualTo(first);
            first = number(listed.getFirst());
            listed.forEach(one ->
                    assertThat(known.computeIfAbsent(number(one), _ -> one)).isEqualTo(one));
        }
    }

    private String show(int edition, long first, String segments) {
        return numbered(numbering.show(contents(edition, Map.of(LOW, playlist(first, segments))), LOW));
    }

    private static String playlist(long first, String segments) {
        return List.of(segments.split(" ", -1)).stream()
                .map(one -> one.replaceFirst("([a-zA-Z])(\\d+)", "#EXTINF:2,$1$2\n$2.ts\n")
                        .replace("|", "#EXT-X-DISCONTINUITY\n"))
                .collect(Collectors.joining(
                        "", "#EXTM3U\n#EXT-X-TARGETDURATION:2\n#EXT-X-MEDIA-SEQUENCE:" + first + "\n", ""));
    }

    private Contents contents(int edition, Map<String, String> playlists) {
        Map<String, List<Piece>> files = new HashMap<>();
        playlists.forEach((path, text) -> text.lines()
                .filter(line -> line.matches("#EXTINF:2,.+"))
                .map(line -> line.substring("#EXTINF:2,".length()))
                .forEach(label -> files.put(
                        path.replace("live.m3u8", label.substring(1) + ".ts"),
                        List.of(Piece.of(0, label.getBytes(UTF_8), 2, 0, false)))));
        return new Contents(SegmentKey.of(edition, 0, indexes++), new TitleIndex(LOW, playlists, files, List.of()), 0);
    }

    private static long number(String listed) {
        return Long.parseLong(listed.substring(0, listed.indexOf('/')));
    }

    /** Each segment as a player counts it: {@code media sequence/discontinuity sequence=label}. */
    private static String numbered(Numbering.Shown shown) {
        List<String> listed = new ArrayList<>();
        long number = 0;
        long discontinuities = 0;
        for (PlaylistLine line : PlaylistLine.split(shown.document().text())) {
            switch (line.tag()) {
                case "EXT-X-MEDIA-SEQUENCE" -> number = Long.parseLong(line.value());
                case "EXT-X-DISCONTINUITY-SEQUENCE" -> discontinuities = Long.parseLong(line.value());
                case "EXT-X-DISCONTINUITY" -> discontinuities++;
                case "EXTINF" ->
                    listed.add(number++ + "/" + discontinuities + "="
                            + line.value().substring(2));
                default -> {}
            }
        }
        return String.join(" ", listed);
    }
}
