package hearthcast.app.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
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

    /** One of this program's commands, in this process. */
    public static Program hearthcast(String... args) {
        StringWriter out = new StringWriter();
        StringWriter err = new StringWriter();
        int status = Main.commandLine()
                .setOut(new PrintWriter(out))
                .setErr(new PrintWriter(err))
                .execute(args);
        return new Program(status, out.toString(), err.toString());
    }

    /** What it printed, given that it has to have succeeded. */
    public String output() {
        assertThat(status).as("the exit status after:%n%s%s", out, err).isZero();
        return out;
    }
}
