package hearthcast.box.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import hearthcast.daemon.MirroredFile;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NumberingFileTest {
    @Test
    void aFileThatHoldsOnlyTheLastEditionIsRead(@TempDir Path folder) throws Exception {
        Path file = folder.resolve("numbering");
        MirroredFile.write(file, """
                {"version": 1, "channels": [{"name": "tv", "shifts":
                {"edition": 7, "views": {}, "moreDiscontinuities": 1, "layouts": {}, "mpdEditions": {}}}]}""".getBytes(UTF_8));

        try (NumberingFile numberings = new NumberingFile(file)) {
            assertThat(numberings.get("tv").edition()).isEqualTo(7);
        }
    }
}
