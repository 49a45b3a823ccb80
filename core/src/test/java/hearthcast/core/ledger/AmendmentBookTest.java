package hearthcast.core.ledger;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import hearthcast.core.ledger.Amendment.Action;
import hearthcast.core.ledger.Amendment.Row;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Collections;
import java.util.Random;
import org.junit.jupiter.api.Test;

class AmendmentBookTest {
    @Test
    void entriesKeepTheirOrderUnderASlowClockAndWhenGivenBackInAnother() {
        AmendmentBook book = AmendmentBook.EMPTY.with(entry("z", 1), 9_000).with(entry("a", 1), 1_000);
        assertThat(book.of("jan")).extracting(Amendment::name).containsExactly("z", "a");

        AmendmentBook restored = AmendmentBook.EMPTY.with(entry("z", 1), 20_000);
        for (Amendment copy : book.all().reversed()) {
            restored = restored.with(copy, 30_000);
        }
        assertThat(restored).isEqualTo(book);
    }

    @Test
    void aFullPeriodTakesNoMore() {
        AmendmentBook full = AmendmentBook.EMPTY.with(entry("all", AmendmentBook.MOST_ROWS), 1);

        assertThat(full.with(entry("more", 1), 2).all())
                .extracting(Amendment::name)
                .containsExactly("all");
    }

    @Test
    void damagedBytesAreAnEntryOrAreRefused() {
        byte[] sound = entry("case-17", 2).encode();
        assertThat(Amendment.decode(ByteBuffer.wrap(sound))).isEqualTo(entry("case-17", 2));
        Random random = new Random(1);
        for (int round = 0; round < 5_000; round++) {
            byte[] bytes = Arrays.copyOf(sound, random.nextBoolean() ? sound.length : random.nextInt(1, 99));
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
            Throwable thrown = catchThrowable(() -> Amendment.decode(ByteBuffer.wrap(bytes)));
            if (thrown != null) {
                assertThat(thrown).isInstanceOf(IllegalArgumentException.class);
            }
        }
    }

    private static Amendment entry(String name, int rows) {
        return new Amendment("jan", name, Amendment.UNPLACED, Action.ADJUST, Collections.nCopies(rows, new Row(7, -5)));
    }
}
