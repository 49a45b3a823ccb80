package hearthcast.publisher.read;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** A comparison with a title's last edition stops at the first difference, and drops what its other readers found. */
class SteadyReadingTest {
    private static final byte[] SEGMENT = {1};
    private final AtomicInteger checks = new AtomicInteger();

    @Test
    void aRefusalThatWasDroppedComesAgain() {
        SteadyReading reading = new SteadyReading("v.m3u8", 1, () -> {
            throw SteadyReading.changed("v.m3u8");
        });

        assertThatThrownBy(() -> reading.checked(0, SEGMENT)).hasMessageContaining("changed while");
        assertThatThrownBy(() -> reading.checked(0, SEGMENT)).hasMessageContaining("changed while");
    }

    @Test
    void aCheckThatWasInterruptedIsMadeAgain() {
        SteadyReading reading = new SteadyReading("v.m3u8", 1, () -> {
            if (checks.incrementAndGet() > 1) {
                throw SteadyReading.changed("v.m3u8");
            }
            Thread.currentThread().interrupt();
        });
        reading.checked(0, SEGMENT);

        assertThat(Thread.interrupted()).isTrue();
        assertThatThrownBy(() -> reading.checked(0, SEGMENT)).hasMessageContaining("changed while");
    }

    @Test
    void aCheckThatPassedIsNotRepeated() {
        SteadyReading reading = new SteadyReading("v.m3u8", 1, checks::incrementAndGet);
        reading.checked(0, SEGMENT);
        reading.checked(0, SEGMENT);

        assertThat(checks).hasValue(1);
    }
}
