package hearthcast.app.demo;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SampleTest {
    @Test
    void unpackingCanBeRepeatedButNeverReplacesAUsersFile(@TempDir Path folder) throws IOException {
        Sample.unpack(folder);
        Sample.unpack(folder);
        Path theirs = Files.writeString(folder.resolve(Sample.PLAYLIST), "#EXTM3U");

        assertThatThrownBy(() -> Sample.unpack(folder))
                .isInstanceOf(BadInput.class)
                .hasMessageContaining(theirs.toString());
        assertThat(theirs).hasContent("#EXTM3U");
    }
}
