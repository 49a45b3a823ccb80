package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReadSharesTest {
    private final ReadShares shares = new ReadShares(96);

    @Test
    void twoSlowStoresLeaveSearchesToAThird() {
        assertThat(takeAll("a")).isEqualTo(96);
        assertThat(takeAll("b")).isEqualTo(24);
        assertThat(takeAll("well")).isEqualTo(6);
    }

    @Test
    void theFirstGivesWayAsItsReadsEnd() {
        takeAll("a");
        takeAll("b");
        IntStream.range(0, 16).forEach(_ -> shares.giveBack("a"));

        assertThat(takeAll("a")).isZero();
        assertThat(takeAll("well")).isEqualTo(18);
    }

    private long takeAll(String host) {
        return IntStream.range(0, 200).filter(_ -> shares.tryTake(host)).count();
    }
}
