package hearthcast.client.index;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** ffmpeg as a packager and as a player. Options are split at spaces; {@code more} are not. */
public final class Ffmpeg {
    private Ffmpeg() {}

    /** A moving picture and a tone, as inputs 0 and 1, with a key frame every second. */
    public static String source(int seconds) {
        return "-f lavfi -i testsrc2=s=160x90:r=10:d=" + seconds + " -f lavfi -i sine=r=22050:d=" + seconds;
    }

    public static final String CODECS =
            " -c:v libx264 -preset ultrafast -pix_fmt yuv420p -g 10 -sc_threshold 0 -c:a aac -b:a 24k ";

    public static Process start(Path folder, String options, String... more) throws IOException {
        List<String> command = new ArrayList<>(
                List.of(("ffmpeg -nostdin -v error -y " + options).strip().split(" +", -1)));
        command.addAll(List.of(more));
        Files.createDirectories(folder);
        return new ProcessBuilder(command)
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("ffmpeg.log").toFile())
                .start();
    }

    public static void run(Path folder, String options, String... more) throws IOException, InterruptedException {
        Process ffmpeg = start(folder, options, more);
        try {
            assertThat(ffmpeg.waitFor(120, TimeUnit.SECONDS)).as("ffmpeg ends").isTrue();
            assertThat(ffmpeg.exitValue())
                    .as(Files.readString(folder.resolve("ffmpeg.log")))
                    .isZero();
        } finally {
            ffmpeg.destroyForcibly();
        }
    }

    /** A checksum of every decoded frame of every audio and video stream. */
    public static List<String> frames(Path scratch, String input) throws IOException, InterruptedException {
        run(
                scratch,
                "-allowed_extensions ALL",
                "-i",
                input,
                "-map",
                "0:v?",
                "-map",
                "0:a?",
                "-f",
                "framemd5",
                "frames.txt");
        return Files.readAllLines(scratch.resolve("frames.txt")).stream()
                .filter(line -> !line.startsWith("#"))
                .sorted()
                .toList();
    }
}
