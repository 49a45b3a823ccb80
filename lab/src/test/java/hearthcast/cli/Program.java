package hearthcast.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Another program, run to its end. */
public record Program(int status, String out, String err) {
    private static final int PATIENCE_MINUTES = 10;

    public static Program run(String... command) throws IOException, InterruptedException {
        return run(new ProcessBuilder(command));
    }

    public static Program run(ProcessBuilder builder) throws IOException, InterruptedException {
        Path out = Files.createTempFile("hearthcast-out", null);
        Path err = Files.createTempFile("hearthcast-err", null);
        Process process =
                builder.redirectOutput(out.toFile()).redirectError(err.toFile()).start();
        try {
            process.getOutputStream().close();
            assertThat(process.waitFor(PATIENCE_MINUTES, TimeUnit.MINUTES))
                    .as("%s ends", builder.command())
                    .isTrue();
            return new Program(process.exitValue(), Files.readString(out), Files.readString(err));
        } finally {
            Stream.concat(process.descendants(), Stream.of(process.toHandle())).forEach(ProcessHandle::destroyForcibly);
            Files.delete(out);
            Files.delete(err);
        }
    }

    /** What it printed, given that it has to have succeeded. */
    public String output() {
        assertThat(status).as("the exit status after:%n%s%s", out, err).isZero();
        return out;
    }
}
