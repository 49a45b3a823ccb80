package hearthcast.app.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import hearthcast.BadInput;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.CatalogPage;
import hearthcast.client.directory.Listing;
import hearthcast.client.directory.Publication;
import hearthcast.client.index.FallbackUrl;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.PopularityFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read or change the catalogue, apart from {@code publish}. */
public final class CatalogCommands {
    private CatalogCommands() {}

    @Command(name = "titles", description = "Lists the published titles, with their sizes and dates.")
    public static final class Titles extends OperatorCommand {
        private static final String ROW = "%8s  %-10s  %10s  %10s  %-20s  %s";

        @Option(
                names = "--all",
                description = "Also lists replaced, unpublished and unfinished editions that origins hold.")
        boolean all;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            Listing listing = control.listing();
            SortedMap<Integer, String> rows = new TreeMap<>();
            for (CatalogPage page : listing.pages()) {
                if (all) {
                    page.drafts().forEach((id, draft) -> rows.put(id, row(id, "unfinished", draft, draft.name())));
                    page.withdrawn()
                            .forEach((id, name) -> rows.put(id, row(id, "withdrawn", listing.publication(id), name)));
                    page.replaced()
                            .forEach((id, title) -> rows.put(id, row(title, "replaced", listing.publication(id))));
                }
                page.titles().forEach((id, title) -> {
                    String kind = title.live() ? "live" : listing.isInPlace(id) ? "in-place" : "on-demand";
                    FallbackUrl fallback = listing.fallback(id);
                    String note = fallback == null ? "" : "  (fallback " + fallback.text() + ")";
                    rows.put(id, row(title, kind, listing.publication(id)) + note);
                });
            }
            say(ROW.formatted("ID", "KIND", "POPULARITY", "SIZE_MB", "PUBLISHED", "NAME"));
            rows.values().forEach(this::say);
            return DONE;
        }

        private static String row(Title title, String kind, @Nullable Publication publication) {
            long bytes = title.tracks().stream()
                    .mapToLong(track -> (long) track.segmentBytes() * track.segments())
                    .sum();
            return ROW.formatted(
                    title.id(),
                    kind,
                    "%.6f".formatted(title.popularity()),
                    title.live() ? "-" : "%.1f".formatted((double) bytes / 1e6),
                    date(publication),
                    title.name());
        }

        private static String row(int id, String kind, @Nullable Publication publication, String name) {
            return ROW.formatted(id, kind, "-", "-", date(publication), name);
        }

        private static String date(@Nullable Publication publication) {
            return publication == null
                    ? "-"
                    : Instant.ofEpochSecond(publication.atMs() / 1_000).toString();
        }
    }

    @Command(
            name = "popularity",
            description = "Loads yesterday's requests for each title, which guide what boxes hold.")
    public static final class Popularity extends OperatorCommand {
        @Parameters(
                paramLabel = "FILE",
                description = "CSV with the columns title and requests. Titles left out had none.")
        Path file;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            Map<String, Double> read = PopularityFile.read(file);
            Listing listing = control.listing();
            Map<String, Double> requests = new LinkedHashMap<>();
            for (var row : read.entrySet()) {
                requests.merge(TitleNames.in(listing, row.getKey()), row.getValue(), Double::sum);
            }
            List<Title> titles = listing.titles();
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
    public static final class Unpublish extends OperatorCommand {
        @Option(names = "--title", required = true, paramLabel = "NAME", description = "A published title.")
        String title;

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            String name = TitleNames.among(control::knows, title);
            long version = control.knows(name) || control.awaitsServers()
                    ? control.unpublishAgain(name)
                    : control.unpublish(name);
            return spreadToPlayers(control, version, "Unpublished " + title + ".");
        }
    }

    @Command(name = "purge", description = "Unpublishes a title, and has origins and boxes delete every edition of it.")
    public static final class Purge extends OperatorCommand {
        @Option(names = "--title", required = true, paramLabel = "NAME", description = "It may be unpublished already.")
        String title;

        @Override
        boolean needs(Server silent) {
            return true;
        }

        @Override
        int run(ClusterDir cluster, ControlClient control) throws IOException {
            title = TitleNames.among(one -> control.knows(one) || Files.exists(noteOf(cluster, one)), title);
            // Control forgets a purged name, so only this note tells a repeat from a mistyped name.
            Path note = noteOf(cluster, title);
            if (control.knows(title)) {
                update(note, INCOMPLETE); // Control may store the purge, and its answer be lost.
            }
            long version =
                    Files.exists(note) || control.awaitsServers() ? control.purgeAgain(title) : control.purge(title);
            int status = spreadToPlayers(
                    control,
                    version,
                    "Purged " + title + ". Origins and boxes that are offline delete it when they return.");
            if (status == DONE) {
                update(note, DONE);
            }
            return status;
        }

        private static Path noteOf(ClusterDir cluster, String title) {
            return cluster.path().resolve("purge-" + Sha256.hex(title.getBytes(UTF_8)) + ".unfinished");
        }

        private void update(Path note, int status) {
            try {
                if (status == DONE) {
                    Files.deleteIfExists(note);
                } else {
                    DurableFiles.write(note, (title + "\n").getBytes(UTF_8));
                }
            } catch (IOException e) {
                warn("cannot note whether this purge is finished; `hearthcast status` passes once it is: " + e);
            }
        }
    }
}
