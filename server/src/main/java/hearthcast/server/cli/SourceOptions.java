package hearthcast.server.cli;

import hearthcast.server.publish.Input;
import hearthcast.server.source.SourceAccess;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** How {@code publish} reaches a package over HTTP. */
final class SourceOptions {
    @Mixin
    HeaderOptions headers = new HeaderOptions();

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
        return new Input(
                manifests,
                SourceAccess.of(
                        Input.url(manifests.getFirst()), hosts, headers.all(), HeaderOptions.text(authorities)));
    }
}
