package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.hls.publish.Input;
import hearthcast.source.SourceAccess;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** How {@code publish} reaches a package over HTTP. */
final class SourceOptions {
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

    @Option(
            names = "--allow-host",
            paramLabel = "HOST[:PORT]",
            split = ",",
            description = "A further host that URIs and redirects may lead to. May be repeated.")
    List<String> hosts = new ArrayList<>();

    @Option(names = "--ca-cert", paramLabel = "FILE", description = "Trusts these PEM certificates, not the system's.")
    @Nullable
    Path authorities;

    Input input(List<String> manifests) {
        Stream<String> filed = text(headerFile).lines().filter(line -> !line.isBlank());
        List<String> all = Stream.concat(headers.stream(), filed).toList();
        return new Input(manifests, SourceAccess.of(Input.url(manifests.getFirst()), hosts, all, text(authorities)));
    }

    private static String text(@Nullable Path file) {
        try {
            return file == null ? "" : Files.readString(file).replace("\uFEFF", "");
        } catch (IOException e) {
            throw new BadInput("cannot read " + file + " as UTF-8 text: " + e, e);
        }
    }
}
