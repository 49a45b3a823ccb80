package hearthcast.origin.format;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.origin.format.CmafChunks.Fragment;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class CmafChunksTest {
    private static final byte[] BY_HEADER = Samples.chunk(500, true);
    private static final byte[] BY_SAMPLE =
            Samples.chunk(Samples.fields("tfhd", 0, 1), Samples.fields("trun", 0x701, 2, 0, 30, 9, 0, 40, 9, 0x10000));
    private static final byte[] BY_MOVIE = Samples.chunk(Samples.fields("tfhd", 0, 1), Samples.fields("trun", 0, 3));
    private static final byte[] SEGMENT = Samples.joined(Samples.box("styp"), BY_HEADER, BY_SAMPLE, BY_MOVIE);

    @Test
    void aChunkComesWithItsLastByteWhereverItsDurationsAreStated() throws IOException {
        CmafChunks fragments = new CmafChunks(Samples.header(), SEGMENT.length);
        List<Fragment> found = new ArrayList<>();
        for (byte one : SEGMENT) {
            fragments.add(new byte[] {one}, 1);
            Fragment chunk = fragments.next();
            if (chunk != null) {
                assertThat(chunk.end()).isEqualTo(fragments.size());
                found.add(chunk);
            }
            assertThat(fragments.isCutShort()).isEqualTo(chunk == null && fragments.size() != 8);
        }

        assertThat(fragments.timescale()).isEqualTo(1_000);
        assertThat(found)
                .containsExactly(
                        new Fragment(8 + BY_HEADER.length, 500, true),
                        new Fragment(SEGMENT.length - BY_MOVIE.length, 70, true),
                        new Fragment(SEGMENT.length, 120, false));
    }

    @Test
    void damagedBytesGiveChunksWithinThemOrAFailure() {
        Random random = new Random(1);
        int failures = 0;
        for (int round = 0; round < 20_000; round++) {
            CmafChunks fragments = new CmafChunks(damaged(Samples.header(), random), SEGMENT.length);
            try {
                assertThat(fragments.timescale()).isLessThan(1L << 32);
                fragments.add(damaged(SEGMENT, random), SEGMENT.length);
                for (Fragment chunk = fragments.next(); chunk != null; chunk = fragments.next()) {
                    assertThat(chunk.end()).isBetween(1, SEGMENT.length);
                    assertThat(chunk.ticks()).isNotNegative();
                }
            } catch (IOException _) {
                failures++;
            }
        }

        assertThat(failures).isBetween(1, 19_000);
    }

    private static byte[] damaged(byte[] sound, Random random) {
        byte[] bytes = sound.clone();
        for (int left = random.nextInt(4); left > 0; left--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        return bytes;
    }
}
