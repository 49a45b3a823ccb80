package hearthcast.cli;

import hearthcast.BadInput;
import hearthcast.cluster.ClusterDir;
import hearthcast.control.ControlClient;
import hearthcast.control.PopularityFile;
import hearthcast.core.catalog.Title;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read or change the catalogue, apart from {@code publish}. */
final class CatalogCommands {
    private CatalogCommands() {}

    @Command(name = "titles", description = "Lists the published titles.")
    static final class Titles extends OperatorCommand {
        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            List<Title> titles = control.listing().catalog().titles();
            say("%8s  %-9s  %10s  %10s  %s".formatted("ID", "KIND", "POPULARITY", "ANNOUNCED", "NAME"));
            for (Title title : titles) {
                say("%8d  %-9s  %10.6f  %10d  %s"
                        .formatted(
                                title.id(),
                                title.live() ? "live" : "on-demand",
                                title.popularity(),
                                title.announcedViewers(),
                                title.name()));
            }
            return DONE;
        }
    }

    @Command(
            name = "announce",
            description = "Says how many viewers a title is about to have, so that copies go ahead.")
    static final class Announce extends OperatorCommand {
        @Option(names = "--title", required = true, paramLabel = "NAME", description = "A published title.")
        String title;

        @Option(
                names = "--viewers",
                required = true,
                paramLabel = "N",
                description = "The audience expected across all regions. 0 withdraws the announcement.")
        int viewers;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            Options.requireWithin("--viewers", viewers, 0, Integer.MAX_VALUE);
            return spread(
                    control, control.announce(title, viewers), "Announced " + viewers + " viewers for " + title + ".");
        }
    }

    @Command(
            name = "popularity",
            description = "Loads yesterday's requests for each title, which guide what boxes hold.")
    static final class Popularity extends OperatorCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "CSV with the columns title and requests. Titles left out had none.")
        Path file;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            Map<String, Double> requests = PopularityFile.read(file);
            List<Title> titles = control.listing().catalog().titles();
            Map<String, Double> shares = new HashMap<>();
            titles.forEach(title -> shares.put(title.name(), requests.getOrDefault(title.name(), 0.0)));
            double total = shares.values().stream().mapToDouble(count -> count).sum();
            if (total == 0) {
                throw new BadInput(file + " has no requests for any published title");
            }
            shares.replaceAll((_, count) -> count / total);
            List<String> unknown = requests.keySet().stream()
                    .filter(name -> !shares.containsKey(name))
                    .toList();
            if (!unknown.isEmpty()) {
                warn("passing over " + unknown.size() + " names that are not published, such as '" + unknown.getFirst()
                        + "'");
            }
            return spread(control, control.popularity(shares), "Set the popularity of " + shares.size() + " titles.");
        }
    }

    @Command(name = "unpublish", description = "Stops a title from being played. Its bytes stay until it is purged.")
    static final class Unpublish extends OperatorCommand {
        @Option(names = "--title", required = true, paramLabel = "NAME", description = "A published title.")
        String title;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            control.awaitPlayers(control.unpublish(title));
            say("Unpublished " + title + ".");
            return DONE;
        }
    }

    @Command(name = "purge", description = "Unpublishes a title, and has origins and boxes delete every edition of it.")
    static final class Purge extends OperatorCommand {
        @Option(names = "--title", required = true, paramLabel = "NAME", description = "It may be unpublished already.")
        String title;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            control.awaitPlayers(control.purge(title));
            say("Purged " + title + ". Origins and boxes that are offline delete it when they return.");
            return DONE;
        }
    }
}
