package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.upload.OriginClient;
import hearthcast.server.control.ControlClient;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "source-headers",
        description = "Changes the headers, such as a token, with which origins read in-place titles from a host.",
        footer = "%nEach header needs its HOST=.")
public final class SourceHeadersCommand extends OperatorCommand {
    @Mixin
    HeaderOptions headers = new HeaderOptions();

    @Option(names = "--title", paramLabel = "NAME", description = "Only this title. Default: all that use the host.")
    @Nullable
    String name;

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException {
        List<SourceAccess.Header> parsed =
                SourceAccess.of(null, List.of(), headers.all(), "").headers();
        if (parsed.isEmpty()) {
            throw new BadInput("give --header 'HOST=Name: value', or --header-file");
        }
        Listing listing = control.listing();
        name = name == null ? null : TitleNames.in(listing, name);
        List<Integer> titles = listing.pages().stream()
                .flatMap(page -> page.publications().entrySet().stream())
                .filter(edition -> edition.getValue().inPlace()
                        && (name == null || name.equals(edition.getValue().name())))
                .map(Map.Entry::getKey)
                .toList();
        int changed = 0;
        int status = DONE;
        try (OriginClient origins = OriginClient.open(cluster)) {
            for (Server origin : listing.settings().spec().origins()) {
                try {
                    changed = Math.max(changed, origins.links().replaceHeaders(origin, titles, parsed));
                } catch (IOException e) {
                    warn("not changed on " + e.getMessage() + "; it takes them from the other origins when it is back");
                    status = INCOMPLETE;
                }
            }
        }
        if (changed > 0) {
            say("Changed the headers of " + changed + (changed == 1 ? " edition." : " editions."));
        } else if (status == DONE) {
            throw new BadInput(
                    "no in-place title" + (name == null ? "" : " named '" + name + "'") + " reads from that host");
        }
        return status;
    }
}
