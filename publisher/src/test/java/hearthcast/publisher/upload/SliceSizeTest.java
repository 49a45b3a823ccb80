package hearthcast.publisher.upload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class SliceSizeTest {
    @Test
    void slicesSettleAtAFewSecondsOnAnyLineAndABreakDoesNotGrowThem() {
        for (long bytesPerS : new long[] {10_000, 187_500, 1_500_000}) {
            SliceSize size = new SliceSize();
            for (int slice = 0; slice < 10; slice++) {
                size.onAnswer(
                        size.bytes(),
                        size.bytes(),
                        Duration.ofSeconds(size.bytes()).dividedBy(bytesPerS));
            }
            for (int failure = 0; failure < 10; failure++) {
                size.onAnswer(size.bytes(), 0, Duration.ofMillis(1));
            }
            assertThat((double) size.bytes() / bytesPerS).isBetween(1.0, 4.0);
        }
    }
}
