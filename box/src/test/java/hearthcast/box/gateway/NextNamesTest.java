package hearthcast.box.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NextNamesTest {
    private static final Set<String> LISTED = Set.of("r1_8.ts", "r1_9.ts", "r2_8.ts", "r2_9.ts", "init.mp4");

    @ParameterizedTest
    @CsvSource({
        "r1_10.ts, true",
        "r2_10.ts, true",
        "9f3c2e.ts, true",
        "r1_7.ts, false",
        "r2_7.ts, false",
        "nonsense.ts, false",
        "r1_10.m3u8, false",
        "'', false"
    })
    void onlyWhatMayYetComeIsWaitedFor(String name, boolean mayFollow) {
        assertThat(NextNames.mayFollow(name, LISTED)).isEqualTo(mayFollow);
    }
}
