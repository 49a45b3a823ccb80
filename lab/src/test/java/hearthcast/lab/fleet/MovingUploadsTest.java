package hearthcast.lab.fleet;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class MovingUploadsTest {
    /** A capital is data that answers that transfer's holder, and a small letter is data that nobody asked for. */
    @ParameterizedTest
    @CsvSource({"1, AABBCC, 0", "1, ABABAB, 1", "1, ABaBaB, 0", "2, ABBCCA, 0", "2, ABCABC, 1", "1, ABCA, 2", "0, A, 1"
    })
    void uploadsThatOverlapBeyondTheSlotsAreCounted(int slots, String packets, int expected) {
        AtomicInteger excess = new AtomicInteger();
        MovingUploads uploads = new MovingUploads(slots, excess::incrementAndGet);
        packets.chars().forEach(packet -> {
            if (Character.isUpperCase(packet)) {
                uploads.onHolderHeard(packet, 0);
            }
            uploads.onDataSent(Character.toUpperCase(packet), true);
        });
        assertThat(excess).hasValue(expected);
    }

    /** The last of four uploads has the first's short name, and this whole one. */
    @ParameterizedTest
    @CsvSource({"65, 2", "0, 2", "1065, 0"})
    void anUploadThatOnlySharesAnOldOnesShortNameIsNotThatOneMovingAgain(long wholeName, int expected) {
        AtomicInteger excess = new AtomicInteger();
        MovingUploads uploads = new MovingUploads(1, excess::incrementAndGet);
        "ABC".chars().forEach(transfer -> {
            uploads.onHolderHeard(transfer, transfer);
            uploads.onDataSent(transfer, true);
        });
        uploads.onHolderHeard('A', wholeName);
        uploads.onDataSent('A', true);
        assertThat(excess).hasValue(expected);
    }

    @Test
    void dataThatAsksForNoAnswerIsMovementToo() {
        AtomicInteger excess = new AtomicInteger();
        MovingUploads uploads = new MovingUploads(1, excess::incrementAndGet);
        "AB".chars().forEach(transfer -> uploads.onHolderHeard(transfer, 0));
        "ABA".chars().forEach(transfer -> uploads.onDataSent(transfer, false));
        assertThat(excess).hasValue(1);
    }
}
