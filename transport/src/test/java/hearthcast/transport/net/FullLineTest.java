package hearthcast.transport.net;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Transfers share a line evenly, homes give up after a while, and the core takes on no more than it is told. */
class FullLineTest {
    private static final int STEP_US = 10_000;
    private static final int SEGMENT_BYTES = 50_000;
    private static final int LINE_BYTES_PER_S = 1_000_000;
    private static final long PATIENCE_US = 2_000_000;

    private static final class Transfer {
        long openedUs;
        double sentBytes;
        double homesBytesPerS;
    }

    private final FullLine line = new FullLine();
    private final List<Transfer> open = new ArrayList<>();
    private double lineBytesPerS = LINE_BYTES_PER_S;
    private int thinPercent;
    private long limit = Capacity.UNLIMITED;
    private long nowUs;
    private double backlogBytes;
    private double owed;
    private int offers;
    private int turnedAway;

    @ParameterizedTest
    @ValueSource(ints = {2, 4, 8})
    void mostOfAFullLineCarriesWholeTransfers(int times) {
        run(10, times * LINE_BYTES_PER_S);
        assertThat(run(60, times * LINE_BYTES_PER_S)).isGreaterThan(0.8 * LINE_BYTES_PER_S);
    }

    @Test
    void theLimitEndsSoonAfterTheLineHasWidened() {
        run(30, 8 * LINE_BYTES_PER_S);
        lineBytesPerS *= 100;
        run(25, 8 * LINE_BYTES_PER_S);
        assertThat(limit).isEqualTo(Capacity.UNLIMITED);
    }

    @Test
    void homesOnThinLinesDoNotHoldUpTheOthers() {
        lineBytesPerS *= 100;
        thinPercent = 60;
        run(60, LINE_BYTES_PER_S);
        assertThat(turnedAway).isZero();
    }

    @Test
    void aLimitThatDoesNotHelpIsLifted() {
        lineBytesPerS *= 100;
        thinPercent = 100;
        run(15, LINE_BYTES_PER_S);
        turnedAway = 0;
        run(50, LINE_BYTES_PER_S);
        assertThat(turnedAway).isZero();
    }

    /** Returns the bytes a second of whole transfers. */
    private double run(int seconds, double wantedBytesPerS) {
        double wholeBytes = 0;
        for (long untilUs = nowUs + seconds * 1_000_000L; nowUs < untilUs; nowUs += STEP_US) {
            limit = nowUs % Capacity.EVERY_US == 0 ? line.onReading(nowUs) : limit;
            backlogBytes = Math.max(0, backlogBytes - (double) limit * STEP_US / 1e6);
            for (owed += wantedBytesPerS * STEP_US / 1e6 / SEGMENT_BYTES; owed >= 1; owed--) {
                offer();
            }
            double share = lineBytesPerS / open.size();
            for (Transfer transfer : List.copyOf(open)) {
                transfer.sentBytes += Math.min(share, transfer.homesBytesPerS) * STEP_US / 1e6;
                if (transfer.sentBytes >= SEGMENT_BYTES) {
                    line.onSent(SEGMENT_BYTES, nowUs - transfer.openedUs);
                    wholeBytes += SEGMENT_BYTES;
                    open.remove(transfer);
                } else if (nowUs - transfer.openedUs > PATIENCE_US) {
                    line.onAbandoned((long) transfer.sentBytes, nowUs - transfer.openedUs);
                    open.remove(transfer);
                }
            }
        }
        return wholeBytes / seconds;
    }

    private void offer() {
        if (backlogBytes > 0.3 * (double) limit) {
            turnedAway++;
            return;
        }
        backlogBytes += SEGMENT_BYTES;
        Transfer transfer = new Transfer();
        transfer.openedUs = nowUs;
        transfer.homesBytesPerS = offers++ * 37 % 100 < thinPercent ? SEGMENT_BYTES / 3.0 : 10 * LINE_BYTES_PER_S;
        open.add(transfer);
    }
}
