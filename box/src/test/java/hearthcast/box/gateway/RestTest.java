package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RestTest {
    @Test
    void itIsCutWhereItsPackagerCutIt() {
        String fragment = "\0\0\0\10moof\0\0\0\11mdat";
        String begins = "G@" + "x".repeat(186);
        String goesOn = "G\0" + "x".repeat(186);
        for (List<String> parts : List.of(
                List.of("\0\0\0\10styp" + fragment + "a", fragment + "b", fragment + "c"),
                List.of(begins + goesOn + goesOn + goesOn, begins, begins + goesOn),
                List.of("ID3\4 a long one", "ID3\4b", "ID3\4c"))) {
            assertThat(shares(String.join("", parts), parts.size())).isEqualTo(parts);
        }
    }

    @Test
    void anyBytesAreSharedOutWhole() {
        Random random = new Random(1);
        for (int turn = 0; turn < 2_000; turn++) {
            StringBuilder all = new StringBuilder();
            while (all.isEmpty() || random.nextInt(8) > 0) {
                all.append(List.of("\0\0\0\10", "mdat", "ID3\4", "G@" + "x".repeat(186), "\377")
                        .get(random.nextInt(5)));
            }
            assertThat(String.join("", shares(all.toString(), 1 + random.nextInt(6))))
                    .isEqualTo(all.toString());
        }
    }

    private static List<String> shares(String all, int count) {
        return IntStream.range(0, count)
                .mapToObj(index -> new String(new Rest(index, count).of(all.getBytes(ISO_8859_1)), ISO_8859_1))
                .toList();
    }
}
