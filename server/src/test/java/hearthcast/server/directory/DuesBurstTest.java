package hearthcast.server.directory;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DuesBurstTest {
    private static final int ROOM = 500_000;
    private static final long TICK_US = 100_000;

    private final Dues dues = new Dues();

    @ParameterizedTest
    @ValueSource(ints = {1_000, 250_000, 400_000, ROOM})
    void aBurstThatFitsTheRoomOfOneSecondIsMadeUpForWithinIt(int bytes) {
        dues.add(bytes, 0);

        assertThat(unusedBytes(0, 10)).isEqualTo(bytes);
        assertThat(unusedBytes(10, 20)).isZero();
    }

    @Test
    void aFloodCostsNothingOnceItsSecondHasPassed() {
        dues.add(100 * ROOM, 0);

        assertThat(unusedBytes(0, 10)).isEqualTo(ROOM);
        assertThat(unusedBytes(10, 20)).isZero();
    }

    private long unusedBytes(int fromTick, int toTick) {
        long bytes = 0;
        for (int tick = fromTick; tick < toTick; tick++) {
            bytes += dues.bytesPerS(ROOM, tick * TICK_US) * TICK_US / 1_000_000;
        }
        return bytes;
    }
}
