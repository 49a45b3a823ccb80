package hearthcast.lab.bench.origin;

import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.transport.media.Signer;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OriginBenchTest {
    @TempDir
    Path dir;

    @Test
    void theOriginAndNginxServeTheSameBytes() throws IOException {
        Map<String, Object> result =
                OriginBench.run(dir, new OriginBench.Settings(1, 20, 1_000_000, 20_000, 10, 4, 1, List.of()), _ -> {});

        assertThat(result).containsEntry("wrong", 0L);
        assertThat((Long) result.get("transfers_per_cpu_s")).isPositive();
        assertThat((Long) result.get("nginx_transfers_per_cpu_s")).isPositive();
        assertThat((Long) result.get("at_cap_mbps")).isLessThanOrEqualTo(8);
    }

    @Test
    void anotherFilesBytesOrOneChangedByteAreWrong() throws IOException {
        Film film = new Film(2, 1_000);
        film.write(dir, new Signer(Signer.newSeed()));
        byte[] file = Files.readAllBytes(dir.resolve(SegmentKey.format(Film.key(1))));
        assertThat(film.has(1, 0, ByteBuffer.wrap(file))).isTrue();
        assertThat(film.has(2, 700, ByteBuffer.wrap(file, 700, 100))).isFalse();
        for (int at = 0; at < file.length; at++) {
            file[at] ^= 1;
            assertThat(film.has(1, at / 2, ByteBuffer.wrap(file, at / 2, file.length - at / 2)))
                    .isFalse();
            file[at] ^= 1;
        }
    }
}
