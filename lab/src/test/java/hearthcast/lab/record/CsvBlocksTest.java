package hearthcast.lab.record;

import static java.nio.charset.StandardCharsets.UTF_16;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.params.provider.Arguments.arguments;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class CsvBlocksTest {
    @TempDir
    Path dir;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "name,count\né,1\nb,-20\n",
                "name,count\né,1\nb,-20",
                "\uFEFFname,count\r\né,1\r\nb,-20\r\n\r\n",
                "\n\"name\",\"count\"\n\"é\",\"1\"\n,\n\"b\" , -20\n",
                "Count, note, Name\n1.0,\"x, \"\"y\"\"\",é\n-2e1,,b\n"
            })
    void readsFilesAsPeopleSaveThem(String text) throws IOException {
        assertThat(read(text)).containsExactly("é=1", "b=-20");
    }

    static Stream<Arguments> namesTheCause() {
        return Stream.of(
                arguments("", "the file is empty"),
                arguments("name;count\na;1\n", "the separator is not a comma"),
                arguments("name,count\ra,1\r", "bare carriage return"),
                arguments("name,total\n", "no column count"),
                arguments("name,count,count\n", "two columns named count"),
                arguments("name,count\na,1\n\nb,1,000\n", "line 4: 3 fields"),
                arguments("name,count\na,1.5\n", "line 2: count \"1.5\" is not a whole number"),
                arguments("name,count\na,99999999999999999999\n", "not a whole number"),
                arguments("name,count\na,\n", "count \"\" is not a number"),
                arguments("name,count\n\"a,1\n", "a quote is not closed"),
                arguments(
                        "name,count\n" + "a".repeat(CsvBlocks.MAX_LINE_BYTES) + ",1\n", "line 2: the line is longer"));
    }

    @ParameterizedTest
    @MethodSource
    void namesTheCause(String text, String cause) {
        assertThatThrownBy(() -> read(text)).isInstanceOf(BadInput.class).hasMessageContaining(cause);
    }

    @Test
    void refusesUtf16() throws IOException {
        Path file = Files.writeString(dir.resolve("wide.csv"), "name,count\n", UTF_16);
        assertThatThrownBy(() -> new CsvBlocks(file, List.of("name"))).hasMessageContaining("UTF-16");
    }

    @ParameterizedTest
    @ValueSource(ints = {-2, -1, 0, 1, 2})
    void eachRowBelongsToOneBlockWhereverTheBoundaryFalls(int shift) throws IOException {
        String row = "x".repeat(1_021) + ",1\n";
        int rows = CsvBlocks.BLOCK_BYTES / row.length() + 3;
        assertThat(read("name,count\n" + "y".repeat(1_021 + shift) + ",1\n" + row.repeat(rows)))
                .hasSize(rows + 1);
    }

    @Test
    void noiseIsReadOrRefusedButNeverCrashes() throws IOException {
        SplittableRandom random = new SplittableRandom(1);
        int refused = 0;
        for (int trial = 0; trial < 2_000; trial++) {
            StringBuilder text = new StringBuilder(random.nextBoolean() ? "name,count\n" : "");
            random.ints(random.nextInt(12), 0, 10).forEach(pick -> text.append("\",,\n\r 1e-\0".charAt(pick)));
            try {
                read(text.toString());
            } catch (BadInput e) {
                refused++;
            }
        }
        assertThat(refused).isBetween(1, 1_999);
    }

    private List<String> read(String text) throws IOException {
        List<String> rows = new ArrayList<>();
        new CsvBlocks(Files.writeString(dir.resolve("rows.csv"), text), List.of("name", "count"))
                .forEachRow(row -> rows.add(row.text(0) + "=" + row.integer(1)));
        return rows;
    }
}
