package hearthcast.publisher.parts;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PartHealthTest {
    private final PartHealth health = new PartHealth();

    @Test
    void aLineWithNoRoomForPartsIsLeftToWholeSegmentsUntilItHas() {
        int strained = 0;
        for (int segment = 0; segment < 1_000; segment++) {
            boolean isSent = health.isWorthReading();
            assertThat(isSent || !health.isOffered()).isTrue();
            strained += isSent ? 1 : 0;
            health.onTaken(isSent, isSent);
        }
        assertThat(strained).isLessThan(20);

        for (int segment = 0; segment < 1_000; segment++) {
            health.onTaken(health.isWorthReading(), false);
        }
        assertThat(health.isOffered()).isTrue();
    }

    @Test
    void briefTroubleChangesNothing() {
        for (int segment = 0; segment < 100; segment++) {
            health.onTaken(segment % 3 == 0, segment % 3 != 0);
            assertThat(health.isOffered() && health.isWorthReading()).isTrue();
        }
    }
}
