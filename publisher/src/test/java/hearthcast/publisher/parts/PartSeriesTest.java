package hearthcast.publisher.parts;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.TrackParts.Parted;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.PartHeader.Role;
import hearthcast.publisher.parts.PartSource.Made;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Random;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PartSeriesTest {
    private static final int PART_US = 500_000;

    private final List<PartSeries> ladder = new ArrayList<>();

    private final class Rung {
        final NavigableMap<Long, byte[]> sent = new TreeMap<>();
        final PartSeries series = new PartSeries(0, () -> ladder, (number, content) -> {
            assertThat(sent.ceilingKey(number)).isNull();
            sent.put(number, content);
        });
        int sequence;
        String made = "";

        Rung() {
            ladder.add(series);
        }

        /** Each letter is a part, and a capital is the last. */
        void add(int segment, int from, String letters) {
            for (int at = 0; at < letters.length(); at++) {
                char letter = letters.charAt(at);
                series.add(segment, from + at, new Made(new byte[] {(byte) letter}, PART_US, false, letter < 'a'));
            }
        }

        boolean settle(int segment, String letters) {
            return series.settle(segment, letters.getBytes(UTF_8), (long) letters.length() * PART_US, PART_US);
        }

        String story() {
            return sent.values().stream()
                    .map(part -> PartHeader.of(part).segment()
                            + text(part)
                            + (PartHeader.of(part).role() == Role.INNER
                                    ? ""
                                    : ":" + PartHeader.of(part).role()))
                    .collect(Collectors.joining(" "));
        }
    }

    @Test
    void aSegmentsLengthIsStillKnownToTheManifestThatTakesItSecond() {
        Rung rung = new Rung();
        rung.add(0, 0, "ab");
        assertThat(rung.series.wholeBytes(0)).isEqualTo(-1);
        rung.add(0, 2, "C");
        assertThat(rung.series.wholeBytes(0)).isEqualTo(3);
        rung.settle(0, "abC");

        assertThat(rung.series.wholeBytes(0)).isEqualTo(3);
    }

    @Test
    void aRungWithFewerPartsFillsUpSoThatSegmentsBeginAtOneNumber() {
        Rung many = new Rung();
        Rung few = new Rung();
        many.add(7, 0, "abC");
        few.add(7, 0, "aB");
        few.add(8, 0, "d");
        many.add(8, 0, "d");

        assertThat(many.story()).isEqualTo("7a 7b 7C:LAST 8d");
        assertThat(few.story()).isEqualTo("7a 7B:LAST 7:FILLER 8d");
    }

    @Test
    void aRungThatIsLeftTooFewNumbersBreaksOffAndThenKeepsStep() {
        Rung late = new Rung();
        Rung early = new Rung();
        early.add(7, 0, "aB");
        early.add(8, 0, "d");
        late.add(7, 0, "abC");
        late.add(8, 0, "d");

        assertThat(late.story()).isEqualTo("7a 7:BROKEN 8d");
        assertThat(late.settle(7, "abC")).isFalse();
    }

    @Test
    void theWholeSegmentEndsWhatItsPartsLeftOpen() {
        Rung rung = new Rung();
        List<Boolean> wholes = new ArrayList<>();
        for (String whole : List.of("abc", "ab", "abcd", "xbc")) {
            rung.add(wholes.size(), 0, "ab");
            wholes.add(rung.settle(wholes.size(), whole));
        }
        wholes.add(rung.settle(4, "abc"));
        rung.add(5, 0, "aB");
        wholes.add(rung.settle(5, "aBc"));

        assertThat(rung.story())
                .isEqualTo("0a 0b 0c:LAST 1a 1b 1:LAST 2a 2b 2:BROKEN 3a 3b 3:BROKEN 4:BROKEN 5a 5B:LAST");
        assertThat(wholes).containsExactly(true, true, false, false, false, false);
    }

    @Test
    void inAnyOrderRungsAgreeOnFirstNumbersAndTheIndexStatesOnlyWhatWasSent() {
        int wholes = 0;
        for (int seed = 0; seed < 200; seed++) {
            Random random = new Random(seed);
            ladder.clear();
            List<Rung> rungs = List.of(new Rung(), new Rung(), new Rung());
            for (int step = 0; step < 300; step++) {
                wholes += advance(rungs.get(random.nextInt(rungs.size())), random) ? 1 : 0;
            }
            Map<Integer, Long> firsts = new HashMap<>();
            rungs.forEach(rung -> rung.sent.forEach((number, part) -> {
                PartHeader header = PartHeader.of(part);
                if (header.role() != Role.FILLER) {
                    long first = number - header.place();
                    assertThat(firsts.computeIfAbsent(header.segment(), _ -> first))
                            .isEqualTo(first);
                }
            }));
        }

        assertThat(wholes).isGreaterThan(5_000);
    }

    /** Makes a part, which may be lost, or ends the segment, which may turn out to be another. */
    private static boolean advance(Rung rung, Random random) {
        boolean isLast = rung.made.length() >= 2 + random.nextInt(2);
        String letter = Character.toString((isLast ? 'A' : 'a') + random.nextInt(26));
        rung.add(rung.sequence, rung.made.length(), random.nextInt(20) == 0 ? "" : letter);
        rung.made += letter;
        if (!isLast) {
            return false;
        }
        String whole = random.nextInt(20) == 0 ? "?" : rung.made;
        rung.made = "";
        if (!rung.settle(rung.sequence++, whole)) {
            return false;
        }
        Parted stated = rung.series.stated(PART_US, rung.sequence).recent().getLast();
        long first = stated.firstPart();
        assertThat(rung.sent.subMap(first, first + stated.parts().size()).values().stream()
                        .map(PartSeriesTest::text)
                        .collect(Collectors.joining()))
                .isEqualTo(whole);
        return true;
    }

    private static String text(byte[] part) {
        return new String(PartHeader.media(part), UTF_8);
    }
}
