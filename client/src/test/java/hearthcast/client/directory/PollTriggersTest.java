package hearthcast.client.directory;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PollTriggersTest {
    private static final long SECOND = 1_000_000;

    private final PollTriggers doubts = new PollTriggers();

    @Test
    void doubtsThatBringNothingAreHeededEverLessOftenUntilANewVersionOrAQuietSpell() {
        assertThat(LongStream.range(0, 100).filter(second -> doubts.heed(7, second * SECOND)))
                .containsExactly(0L, 1L, 2L, 4L, 8L, 16L, 32L, 62L, 92L);
        assertThat(doubts.heed(8, 100 * SECOND)).isTrue();
        assertThat(LongStream.range(200, 205).filter(second -> doubts.heed(8, second * SECOND)))
                .containsExactly(200L, 201L, 202L, 204L);
    }
}
