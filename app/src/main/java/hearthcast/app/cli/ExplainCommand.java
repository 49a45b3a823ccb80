package hearthcast.app.cli;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerStatus;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.ClusterDir;
import hearthcast.client.cluster.RegionSpec;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.DirectoryFetcher;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Title;
import hearthcast.core.scheduler.BoxReport;
import hearthcast.core.scheduler.TitleReport;
import hearthcast.origin.host.StalledChannels;
import hearthcast.origin.host.StalledChannels.Frozen;
import hearthcast.origin.host.TitleFaults;
import hearthcast.protocol.auth.HomeId;
import hearthcast.server.accounts.AccountFiles;
import hearthcast.server.control.ControlClient;
import hearthcast.server.control.Explanation;
import hearthcast.server.control.FleetHealth;
import hearthcast.server.viewing.Diary;
import hearthcast.server.viewing.ViewRow;
import hearthcast.server.viewing.ViewingDesk;
import hearthcast.server.viewing.WorstHomes;
import java.io.IOException;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Like {@code status}, it needs no quorum of control. */
@Command(
        name = "explain",
        description = "Says why a title is being refused, why a box is getting no work, and what a home's players got.")
public final class ExplainCommand extends OperatorCommand {
    private static final Duration TIMEOUT = Duration.ofSeconds(4);

    @Option(names = "--title", paramLabel = "NAME", description = "The title to explain.")
    @Nullable
    String name;

    @Option(names = "--box", paramLabel = "ID", description = "The box to explain, as in `ledger export`.")
    @Nullable
    Long box;

    @Option(names = "--homes", description = "Lists the homes whose players fare worst.")
    boolean listsHomes;

    @Override
    int run(ClusterDir cluster, ControlClient control) throws IOException {
        if (Stream.of(name != null, box != null, listsHomes)
                        .filter(isGiven -> isGiven)
                        .count()
                != 1) {
            throw new BadInput("give either --title or --box, or else --homes");
        }
        try (AdminClient client = AdminClient.operator(cluster)) {
            ServerSurvey<ServerStatus> survey =
                    ServerSurvey.of(client, cluster.spec().servers(), TIMEOUT);
            Listing listing = new DirectoryFetcher(client, cluster.trust()).newestAmong(survey);
            List<ViewRow> viewing = ViewRow.among(survey.answers().values());
            if (listing == null) {
                throw new IOException("no server has a directory; see `hearthcast status`");
            }
            if (name != null) {
                explainTitle(client, listing, name, viewing);
            } else if (box != null) {
                explainBox(client, listing, box, AccountFiles.of(cluster));
                explainHome(client, listing, box, viewing);
            } else if (!listWorstHomes(client, listing, null)) {
                say("No home has lately told of a stall, a refusal or a lower rung.");
            }
        }
        return DONE;
    }

    private void explainTitle(AdminClient client, Listing listing, String wanted, List<ViewRow> viewing) {
        Title title = listing.titleNamed(TitleNames.in(listing, wanted));
        if (title == null) {
            say("No title named '" + wanted + "' is published, so every request for it is refused.");
            return;
        }
        say("%s is %s, with id %d.".formatted(title.name(), title.live() ? "live" : "on demand", title.id()));
        List<Frozen> frozen = StalledChannels.ask(
                        client,
                        title.live() ? listing.settings().spec().origins() : List.of(),
                        title.live() ? listing.settings().spec().origins() : List.of(),
                        TIMEOUT)
                .stream()
                .filter(channel -> channel.id() == title.id())
                .toList();
        frozen.forEach(channel -> say(channel.sentence()));
        List<String> faults = TitleFaults.ask(client, listing.settings().spec().origins(), title.id(), TIMEOUT);
        faults.forEach(this::say);
        for (RegionSpec region : listing.settings().spec().regions()) {
            say("Region " + region.name() + ":");
            List<TitleReport> reports = ask(client, region, "/explain/title?id=" + title.id(), TitleReport[].class);
            FleetHealth fleet = FleetHealth.of(region, ServerSurvey.of(client, region.schedulers(), TIMEOUT));
            Explanation.ofTitle(title, !frozen.isEmpty() || !faults.isEmpty(), listing.settings(), reports, fleet)
                    .forEach(line -> say("  " + line));
        }
        ViewingSummary.ofTitle(title.name(), viewing).forEach(this::say);
        listWorstHomes(client, listing, title.name());
    }

    /** Returns whether there are any. */
    private boolean listWorstHomes(AdminClient client, Listing listing, @Nullable String title) {
        String path = ViewingDesk.WORST_HOMES + (title == null ? "" : "?title=" + AdminClient.encode(title));
        ServerSurvey<Diary[]> nominated = ServerSurvey.of(client, schedulers(listing), TIMEOUT, path, Diary[].class);
        List<Diary> worst = WorstHomes.among(
                diaries(nominated),
                homes -> diariesOf(client, List.copyOf(nominated.answers().keySet()), homes),
                diary -> diary.isOf(title, id -> ViewingDesk.nameOf(id, listing)));
        if (!worst.isEmpty()) {
            say("The homes that fare worst, by their own word on their latest two minutes:");
            ViewingSummary.ofHomes(worst, listing).forEach(this::say);
        }
        return !worst.isEmpty();
    }

    private void explainHome(AdminClient client, Listing listing, long id, List<ViewRow> viewing) {
        WorstHomes.newest(diariesOf(client, schedulers(listing), List.of(id)))
                .findFirst()
                .map(diary -> ViewingSummary.ofHome(diary, viewing, listing))
                .orElse(List.of("It has told of no viewing in the last ten minutes. Homes before 0.7.0 never do."))
                .forEach(this::say);
    }

    /** A home that is cut off from its own region's schedulers tells any other. */
    private static List<Server> schedulers(Listing listing) {
        return listing.settings().spec().regions().stream()
                .flatMap(region -> region.schedulers().stream())
                .toList();
    }

    private List<Diary> diariesOf(AdminClient client, List<Server> schedulers, List<Long> homes) {
        return diaries(ServerSurvey.of(
                schedulers, one -> client.withTimeout(TIMEOUT).post(one, ViewingDesk.HOMES, homes, Diary[].class)));
    }

    private List<Diary> diaries(ServerSurvey<Diary[]> survey) {
        int silent = survey.failures().size();
        if (silent > 0) {
            say("What homes told %d of the %d schedulers is missing."
                    .formatted(silent, silent + survey.answers().size()));
        }
        return survey.answers().values().stream().flatMap(Arrays::stream).toList();
    }

    private void explainBox(AdminClient client, Listing listing, long id, AccountFiles accounts) throws IOException {
        listing.settings().spec().checkHome(id);
        RegionSpec region = listing.settings().spec().regions().get(HomeId.region(id));
        say("Box %d is in region %s and ledger group %d.".formatted(id, region.name(), HomeId.ledgerGroup(id)));
        accounts.forEach((device, its) -> {
            if (its == id) {
                say("  It is device %s, and earns for account %s.".formatted(device.name(), device.account()));
            }
        });
        if (listing.suspended().contains(id) && !listing.keyring().isRevoked(id)) {
            say("  Its lending is suspended; `suspend --undo` lifts that.");
            return;
        }
        List<BoxReport> reports = ask(client, region, "/explain/box?id=" + id, BoxReport[].class);
        Explanation.ofBox(id, listing.settings(), reports).forEach(line -> say("  " + line));
    }

    private <T> List<T> ask(AdminClient client, RegionSpec region, String path, Class<T[]> type) {
        ServerSurvey<T[]> survey = ServerSurvey.of(client, region.schedulers(), TIMEOUT, path, type);
        region.schedulers().stream()
                .filter(survey.failures()::containsKey)
                .forEach(down -> say("  " + down.name() + " does not answer: "
                        + survey.failures().get(down)));
        return survey.answers().values().stream().flatMap(Arrays::stream).toList();
    }
}
