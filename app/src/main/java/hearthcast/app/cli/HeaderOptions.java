package hearthcast.app.cli;

import hearthcast.BadInput;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The request headers that a source needs. */
final class HeaderOptions {
    @Option(
            names = "--header",
            paramLabel = "'[HOST=]NAME: VALUE'",
            description = "Sent to the playlist's own host, or to HOST, and to no other. May be repeated.")
    List<String> headers = new ArrayList<>();

    @Option(
            names = "--header-file",
            paramLabel = "FILE",
            description = "The same, one a line, which keeps secrets out of the process list.")
    @Nullable
    Path headerFile;

    List<String> all() {
        Stream<String> filed = text(headerFile).lines().filter(line -> !line.isBlank());
        return Stream.concat(headers.stream(), filed).toList();
    }

    static String text(@Nullable Path file) {
        try {
            return file == null ? "" : Files.readString(file).replace("\uFEFF", "");
        } catch (IOException e) {
            throw new BadInput("cannot read " + file + " as UTF-8 text: " + e, e);
        }
    }
}
