package hearthcast.box.playback;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** dash.js and Shaka Packager, which {@code ./hearthcast test} installs. Until it has, their tests are skipped. */
final class NpmTools {
    private NpmTools() {}

    static byte[] dashJs() throws IOException {
        return Files.readAllBytes(find("dashjs/dist/modern/umd/dash.all.min.js"));
    }

    /** Arguments are split at spaces. */
    static void shakaPackager(Path folder, String arguments) throws IOException, InterruptedException {
        List<String> command =
                new ArrayList<>(List.of("node", find("shaka-packager/index.js").toString()));
        command.addAll(List.of(arguments.split(" +", -1)));
        Path log = folder.resolve("packager.log");
        Process packager = new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(log.toFile())
                .start();
        assertThat(packager.waitFor()).as(Files.readString(log)).isZero();
    }

    private static Path find(String file) {
        Path path = Path.of("target/npm/node_modules", file).toAbsolutePath();
        assumeTrue(Files.exists(path), path + " is not installed");
        return path;
    }
}
