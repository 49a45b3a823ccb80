package hearthcast.client.index;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import hearthcast.protocol.Scatter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class IndexDeltasTest {
    private static final int MOST_BYTES = 1 << 24;

    @Test
    void aWindowOfTwoHoursSlidesForTwoKilobytesFromAnyOfTheLastFourIndexes() throws IOException {
        IndexDeltas deltas = new IndexDeltas();
        List<byte[]> fields = new ArrayList<>();
        byte[] delta = null;
        for (int first = 0; first < 8; first++) {
            fields.addFirst(window(6_395 + first, 3_600).toFields());
            delta = deltas.next(fields.getFirst(), 2_000, 2_001L * first);
        }

        assertThat(TitleIndex.pack(fields.getFirst()).length).isGreaterThan(200_000);
        assertThat(delta.length).isLessThan(2_000);
        for (int steps = 1; steps <= 4; steps++) {
            assertThat(IndexDeltas.apply(delta, fields.get(steps), steps, MOST_BYTES))
                    .isEqualTo(fields.getFirst());
        }
        byte[] last = delta;
        assertThatThrownBy(() -> IndexDeltas.apply(last, fields.get(5), 5, MOST_BYTES))
                .hasMessageContaining("reach back");
        assertThatThrownBy(() -> IndexDeltas.apply(last, fields.get(2), 1, MOST_BYTES))
                .isInstanceOf(IOException.class);
        assertThatThrownBy(() -> IndexDeltas.apply(last, fields.get(1), 1, 100_000))
                .hasMessageContaining("more than");
    }

    @Test
    void anyBytesCanBeReachedAndADamagedDeltaGivesThemOrFails() throws IOException {
        Random random = new Random(1);
        for (int trial = 0; trial < 3_000; trial++) {
            byte[] old = new byte[random.nextInt(600)];
            int alphabet = 1 << random.nextInt(9);
            for (int at = 0; at < old.length; at++) {
                old[at] = (byte) random.nextInt(alphabet);
            }
            ByteArrayOutputStream changed = new ByteArrayOutputStream();
            for (int left = random.nextInt(5); left > 0; left--) {
                int from = random.nextInt(old.length + 1);
                changed.write(random.nextInt());
                changed.write(old, from, random.nextInt(old.length - from + 1));
            }
            byte[] next = changed.toByteArray();
            IndexDeltas deltas = new IndexDeltas();
            deltas.next(old, 1, 0);
            byte[] delta = deltas.next(next, 1, 0);
            assertThat(IndexDeltas.apply(delta, old, 1, MOST_BYTES)).isEqualTo(next);

            byte[] edit = ByteEdit.between(old, next);
            edit[random.nextInt(edit.length)] = (byte) random.nextInt();
            delta[random.nextInt(delta.length)] = (byte) random.nextInt();
            for (Throwable thrown : Arrays.asList(
                    catchThrowable(() -> ByteEdit.apply(old, edit, MOST_BYTES)),
                    catchThrowable(() -> assertThat(IndexDeltas.apply(delta, old, 1, MOST_BYTES))
                            .isEqualTo(next)))) {
                assertThat(thrown == null || thrown instanceof IOException)
                        .as("%s", thrown)
                        .isTrue();
            }
        }
    }

    private static TitleIndex window(int first, int count) {
        Map<String, String> playlists = new HashMap<>();
        Map<String, List<Piece>> files = new HashMap<>();
        for (int rung = 0; rung < 6; rung++) {
            StringBuilder text = new StringBuilder("#EXTM3U\n#EXT-X-MEDIA-SEQUENCE:" + first + "\n");
            for (int number = first; number < first + count; number++) {
                String name = "r" + rung + "_" + number + ".ts";
                long mixed = Scatter.mix(name.hashCode()) >>> Integer.SIZE;
                text.append("#EXT-X-PROGRAM-DATE-TIME:" + Instant.ofEpochSecond(2L * number) + "\n#EXTINF:2.000,\n"
                        + name + "\n");
                files.put(
                        name, List.of(new Piece(0, (int) (mixed % 999_983), Piece.OWN, 2 + rung, number, mixed, null)));
            }
            playlists.put("r" + rung + ".m3u8", text.toString());
        }
        return new TitleIndex("r0.m3u8", playlists, files, List.of(), false, first, Map.of(), true, Map.of());
    }
}
