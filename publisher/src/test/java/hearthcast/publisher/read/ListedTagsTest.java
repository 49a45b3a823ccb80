package hearthcast.publisher.read;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.client.index.PlaylistLine;
import java.util.List;
import java.util.Objects;
import java.util.Random;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class ListedTagsTest {
    private static final List<String> TAGS = List.of(
            "#EXTINF:", "#EXT-X-MEDIA:", "#EXT-X-DATERANGE:", "#EXT-X-CUE-OUT:", "#EXT-X-VENDOR:", "#EXT-X-GAP:", "# ");

    /** Each has its quotes closed, so that the token never becomes part of a listed attribute's value. */
    private static final List<String> PARTS = List.of(
            "4.5",
            "ID=\"a, b=c\"",
            "NAME=\"\"",
            " DURATION = 2",
            "TYPE=",
            "",
            "secret",
            "PASS=secret",
            "X-ID=\"secret\"",
            "PASS=\"1,ID=secret\"",
            "x y=\"1,ID=secret\"",
            "\"1,NAME=secret\"");

    @Test
    void noUnlistedPartOfAnyLinePassesAndWhatDoesPassesAgain() {
        Random random = new Random(1);
        for (int i = 0; i < 5000; i++) {
            String line = TAGS.get(random.nextInt(TAGS.size()))
                    + random.ints(random.nextInt(6), 0, PARTS.size())
                            .mapToObj(PARTS::get)
                            .collect(Collectors.joining(","));

            assertThat(kept(line)).as(line).doesNotContain("secret").isEqualTo(kept(kept(line)));
        }
    }

    @Test
    void aDateKeepsItsTimeAfterASpace() {
        String date = "#EXT-X-PROGRAM-DATE-TIME:2027-01-08 13:00:00Z";

        assertThat(kept(date)).isEqualTo(date);
    }

    @Test
    void aDatePassesWholeOrNotAtAll() {
        for (String date :
                List.of("2027-03-01T20:15:00,480+09:00", "2027-03-01 20:15:00.480 +0900", "20270301T111500Z")) {
            assertThat(kept("#EXT-X-PROGRAM-DATE-TIME:" + date)).endsWith(":" + date);
        }
        assertThat(kept("#EXT-X-PROGRAM-DATE-TIME:2027-03-01T20:15:00 Tokyo")).isEmpty();
    }

    private static String kept(String line) {
        PlaylistLine kept = ListedTags.kept(new PlaylistLine(1, line), value -> value, _ -> {});
        return Objects.requireNonNullElse(kept, new PlaylistLine(1, "")).text();
    }
}
