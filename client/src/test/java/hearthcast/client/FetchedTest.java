package hearthcast.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FetchedTest {
    /** The rest is reported as the peers', and a scheduler refuses a report with a negative count. */
    @ParameterizedTest
    @CsvSource({"0, 0, PEER", "99, 99, MIXED", "100, 100, CENTRAL", "103, 100, CENTRAL"})
    void noMoreThanTheWholeIsFromTheOrigin(int counted, int central, Fetched.From from) {
        byte[] content = new byte[100];

        assertThat(Fetched.counted(7, content, counted)).isEqualTo(new Fetched(7, content, from, central));
    }
}
