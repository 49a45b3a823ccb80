package hearthcast.server.cli;

import hearthcast.BadInput;
import hearthcast.server.publish.Input;
import hearthcast.server.publish.Input.Keys;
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

    @Option(
            names = "--copy-keys",
            description = "Gives every enrolled home the keys, also those that the source guards.")
    boolean copyKeys;

    @Option(
            names = "--leave-keys",
            description = "Sends players to the source for keys, without the publisher's tokens.")
    boolean leaveKeys;

    @Option(
            names = "--public-urls",
            description = "The source's folders and links hold no tokens, so players may see them.")
    boolean publicUrls;

    Input input(List<String> manifests) {
        if (copyKeys && leaveKeys) {
            throw new BadInput("--copy-keys goes without --leave-keys");
        }
        return new Input(
                manifests,
                SourceAccess.of(Input.url(manifests.getFirst()), hosts, headers.all(), HeaderOptions.text(authorities)),
                copyKeys ? Keys.ALL : leaveKeys ? Keys.LOCAL_FILES : Keys.OPEN_FILES,
                publicUrls);
    }
}
