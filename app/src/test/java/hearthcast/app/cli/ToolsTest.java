package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ToolsTest {
    @Test
    void theToolsOwnTestsPass(@TempDir Path folder) throws Exception {
        Path log = folder.resolve("log");
        int status = new ProcessBuilder("python3", "tools/test_tools.py")
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start()
                .waitFor();

        assertThat(status).as(Files.readString(log)).isZero();
    }
}
