package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.Keepers;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps origins from being retired with the last copy of anything. */
public final class OnlyCopies {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final int TITLES_AT_ONCE = 8;
    private static final int LINKS_PER_CALL = 1_024;
    private static final int TITLES_NAMED = 3;

    /** A live segment reaches its second origin within this. */
    private static final Duration ON_ITS_WAY = Duration.ofSeconds(2);

    private final AdminClient client;
    private final Listing listing;
    private final List<Server> leaving;
    private final Set<Server> answering;

    private OnlyCopies(AdminClient client, Listing listing, List<Server> leaving) {
        this.client = client;
        this.listing = listing;
        this.leaving = leaving;
        answering = ServerSurvey.of(client, listing.settings().spec().origins(), PROBE_TIMEOUT)
                .answers()
                .keySet();
    }

    /**
     * Refuses unless the other origins show that they hold all that these do. One that is silent is taken to hold all of every
     * published title, and a later index of a live one, unless another origin is sure that there is none.
     */
    public static void requireNoneAt(List<Server> leaving, Listing listing, AdminClient client)
            throws InterruptedException {
        OnlyCopies check = new OnlyCopies(client, listing, leaving);
        List<Title> atRisk = check.atRisk(listing.catalog().titles().stream());
        if (!atRisk.isEmpty()) {
            Thread.sleep(ON_ITS_WAY);
            atRisk = check.atRisk(atRisk.stream());
        }
        if (!atRisk.isEmpty()) {
            throw new BadInput(
                    ("this retires %s, but no other running origin has all of %s%s. Start the others and wait"
                                    + " until `status` calls them healthy. If those to retire have stopped, start them too, on empty disks if theirs are lost."
                                    + " Retire fewer at once, so that live titles move first; publish again, or unpublish, what is lost for good")
                            .formatted(
                                    leaving.stream().map(Server::name).collect(Collectors.joining(" and ")),
                                    atRisk.stream()
                                            .limit(TITLES_NAMED)
                                            .map(title -> "'" + title.name() + "'")
                                            .collect(Collectors.joining(", ")),
                                    atRisk.size() > TITLES_NAMED
                                            ? " and " + (atRisk.size() - TITLES_NAMED) + " more"
                                            : ""));
        }
    }

    private List<Title> atRisk(Stream<Title> titles) {
        return titles.gather(Gatherers.mapConcurrent(
                        TITLES_AT_ONCE,
                        title -> Stream.of(title).filter(this::isAtRisk).toList()))
                .flatMap(List::stream)
                .toList();
    }

    private boolean isAtRisk(Title title) {
        Set<Long> unmatched = new HashSet<>();
        if (listing.isCurrent(title) && !answering.containsAll(leaving)) {
            Inventory inventory = inventory(title.id());
            if ((inventory == null && title.live()) || areLinksOld(title.id())) {
                return true;
            }
            unmatched.addAll(
                    Objects.requireNonNullElse(inventory, Inventory.NONE).listed());
            unmatched.addAll(inCatalogue(title));
        }
        for (Server origin : leaving) {
            if (answering.contains(origin)) {
                Set<Long> held = stock(origin, title.id());
                if (listing.isInPlace(title.id()) && hasNewestLinks(origin, title.id(), held)) {
                    return true;
                }
                unmatched.addAll(held);
            }
        }
        for (Server origin : staying(title.id())) {
            for (int edition :
                    unmatched.stream().map(SegmentKey::title).distinct().toList()) {
                unmatched.removeAll(stock(origin, edition));
            }
        }
        return !unmatched.isEmpty();
    }

    /** The title's keepers first. */
    private List<Server> staying(int title) {
        return Keepers.ranked(title, listing.settings().spec().origins()).stream()
                .filter(origin -> answering.contains(origin) && !leaving.contains(origin))
                .toList();
    }

    /** Null unless an origin that stays is sure of it. */
    private @Nullable Inventory inventory(int title) {
        return staying(title).stream()
                .map(origin -> ask(origin, OriginRoutes.INVENTORY, title, List.of(), Inventory.Report.class))
                .filter(Inventory.Report::isSure)
                .map(Inventory.Report::inventory)
                .findFirst()
                .orElse(null);
    }

    private static Set<Long> inCatalogue(Title title) {
        Set<Long> keys = new HashSet<>();
        for (int track = 0; !title.live() && track < title.tracks().size(); track++) {
            for (int sequence = 0; sequence < title.tracks().get(track).segments(); sequence++) {
                keys.add(SegmentKey.of(title.id(), track, sequence));
            }
        }
        return keys;
    }

    /** Whether the catalogue tells of URLs that no origin which stays has. */
    private boolean areLinksOld(int title) {
        long least = listing.leastLinksVersion(title);
        return least > 0
                && staying(title).stream()
                        .allMatch(origin -> ask(origin, OriginRoutes.LINKS, title, List.of(), Links.Summary.class)
                                        .permit()
                                        .linkStamp()
                                < least);
    }

    /** Whether it has URLs or headers of an in-place title that are newer than those of every origin that stays. */
    private boolean hasNewestLinks(Server origin, int title, Set<Long> held) {
        for (List<Long> keys : held.stream()
                .sorted()
                .gather(Gatherers.windowFixed(LINKS_PER_CALL))
                .toList()) {
            Links own = ask(origin, OriginRoutes.LINK_COPIES, title, keys, Links.class);
            if (staying(title).stream()
                    .allMatch(other ->
                            own.hasNewerThan(ask(other, OriginRoutes.LINK_COPIES, title, keys, Links.class)))) {
                return true;
            }
        }
        return false;
    }

    private Set<Long> stock(Server origin, int title) {
        return new HashSet<>(List.of(ask(origin, OriginRoutes.STOCK, title, List.of(), Long[].class)));
    }

    /** Asks about a title, or about some keys of it. */
    private <T> T ask(Server origin, String route, int title, List<Long> keys, Class<T> answer) {
        String path = route + "?title=" + title;
        try {
            return keys.isEmpty() ? client.get(origin, path, answer) : client.post(origin, path, keys, answer);
        } catch (IOException e) {
            throw new BadInput(
                    origin.name() + " did not say what it holds (" + e.getMessage() + "); run this again", e);
        }
    }
}
