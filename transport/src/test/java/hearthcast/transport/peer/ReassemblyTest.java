package hearthcast.transport.peer;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.transport.media.Slice;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReassemblyTest {
    /** A source halves a wide slice after a timeout, although it may have arrived. */
    @Test
    void slicesTheirHalvesAndTheirParityGiveTheSameBytesInAnyOrder() {
        Random random = new Random(1);
        int width = Parity.WIDTH + 100;
        byte[] sent = new byte[6 * width];
        random.nextBytes(sent);
        List<Slice> slices = IntStream.range(0, 6)
                .mapToObj(nth -> new Slice(nth * width, sent, nth * width, width))
                .toList();

        for (int trial = 0; trial < 2_000; trial++) {
            ByteBuffer received = ByteBuffer.allocate(sent.length);
            Reassembly reassembly = new Reassembly(received::put);
            List<Runnable> arrivals = new ArrayList<>();
            Parity.over(slices).forEach(parity -> arrivals.add(() -> reassembly.add(parity)));
            for (Slice slice : slices) {
                for (Slice part : List.of(slice, slice.head(width / 2), slice.after(width / 2))) {
                    arrivals.add(
                            () -> reassembly.add(part.position(), ByteBuffer.wrap(sent, part.offset(), part.length())));
                }
            }
            Collections.shuffle(arrivals, random);
            arrivals.forEach(Runnable::run);

            assertThat(ByteBuffer.wrap(sent).mismatch(received.flip()))
                    .as("trial %d", trial)
                    .isEqualTo(-1);
        }
    }
}
