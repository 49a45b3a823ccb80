package hearthcast.origin.host;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.TestSegments;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class HotStretchesTest implements SegmentStore {
    private static final long KEY = 7;
    private static final int SIZE = 10_007;

    private final HotStretches hot = new HotStretches(this, 1 << 20);
    private Segment stored = TestSegments.segment(KEY, SIZE);
    private int reads;
    private int released;

    @Test
    void everyRangeIsRightWhateverWasKeptBefore() {
        for (int first = 0; first < Chunks.COUNT; first += 3) {
            for (int end : List.of((first + Chunks.COUNT + 1) / 2, Chunks.COUNT, first + 1)) {
                assertThat(served(first, end))
                        .isEqualTo(Arrays.copyOfRange(
                                stored.content(), Chunks.offset(SIZE, first), Chunks.offset(SIZE, end)));
            }
        }
    }

    @Test
    void aSegmentIsReadTwiceUntilItIsStoredAgain() {
        served(0, Chunks.COUNT);
        int once = reads;
        for (int again = 0; again < 3; again++) {
            assertThat(served(0, Chunks.COUNT)).isEqualTo(stored.content());
        }
        assertThat(reads).isEqualTo(2 * once);
        assertThat(released).isEqualTo(reads);

        stored = TestSegments.SIGNER.sign(KEY, TestSegments.bytes(SIZE, 1));
        hot.forget(KEY);
        assertThat(served(0, Chunks.COUNT)).isEqualTo(stored.content());
    }

    @Override
    public void read(long segment, Consumer<Segment> done) {
        done.accept(stored);
    }

    @Override
    public Reader reader(long segment, int first, int end) {
        int[] next = {first};
        return new Reader() {
            @Override
            public void next(Consumer<Stretch> done) {
                reads++;
                Stretch stretch =
                        Stretch.of(stored, next[0], Math.min(end, next[0] + 5)).copy();
                next[0] = stretch.end();
                done.accept(stretch);
            }

            @Override
            public void release(Stretch stretch) {
                released++;
                Arrays.fill(stretch.bytes(), (byte) 0);
            }
        };
    }

    private byte[] served(int first, int end) {
        Reader reader = hot.reader(KEY, first, end);
        List<Stretch> stretches = new ArrayList<>();
        while (stretches.isEmpty() || stretches.getLast().end() < end) {
            reader.next(stretches::add);
        }
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        stretches.forEach(stretch -> bytes.write(stretch.bytes(), stretch.offset(), stretch.length()));
        stretches.forEach(reader::release);
        return bytes.toByteArray();
    }
}
