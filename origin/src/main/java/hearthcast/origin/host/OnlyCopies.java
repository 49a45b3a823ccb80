package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.ServerSurvey;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.control.ControlClient;
import hearthcast.server.directory.Keepers;
import java.io.IOException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Keeps origins from being retired with the last copy of anything. A copy counts once its origin has read it. */
public final class OnlyCopies implements ControlClient.CopyCheck {
    private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(3);
    private static final int TITLES_AT_ONCE = 8;
    private static final int KEYS_PER_CALL = 1_024;
    private static final int TITLES_NAMED = 3;

    /** A live segment reaches its second origin within this. */
    private static final Duration ON_ITS_WAY = Duration.ofSeconds(2);

    private final AdminClient client;
    private final List<Server> leaving;
    private final Consumer<String> progress;

    /** The titles on demand that have passed, by id, with the version of their links. */
    private final Map<Integer, Long> passed = new ConcurrentHashMap<>();

    private Listing listing;
    private Set<Server> answering = Set.of();

    public OnlyCopies(List<Server> leaving, Listing listing, AdminClient client, Consumer<String> progress) {
        this.client = client;
        this.listing = listing;
        this.leaving = leaving;
        this.progress = progress;
    }

    public static void requireNoneAt(List<Server> leaving, Listing listing, AdminClient client)
            throws InterruptedException {
        new OnlyCopies(leaving, listing, client, _ -> {}).requireCopies(listing);
    }

    /**
     * Refuses unless the other origins show that they hold all that these do. One that is silent is taken to hold all of every
     * published title, and a later index of a live one, unless another origin is sure that there is none. A further call looks only
     * at what is new or live.
     */
    @Override
    public void requireCopies(Listing now) throws InterruptedException {
        listing = now;
        answering = ServerSurvey.of(client, now.settings().spec().origins(), PROBE_TIMEOUT)
                .answers()
                .keySet();
        // Live titles go last, since they grow meanwhile.
        List<Title> atRisk = atRisk(now.catalog().titles().stream()
                .filter(title -> passed.getOrDefault(title.id(), -1L) != now.leastLinksVersion(title.id()))
                .sorted(Comparator.comparing(Title::live)));
        if (!atRisk.isEmpty()) {
            Thread.sleep(ON_ITS_WAY);
            atRisk = atRisk(atRisk.stream());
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
                unmatched.removeAll(sound(origin, edition, unmatched));
            }
        }
        if (unmatched.isEmpty() && !title.live()) {
            passed.put(title.id(), listing.leastLinksVersion(title.id()));
            progress.accept("The other origins have read their copies of " + passed.size() + " of "
                    + listing.catalog().titles().size() + " titles");
        }
        return !unmatched.isEmpty();
    }

    /** Those of the keys that the origin has in this edition, and finds whole as it reads them now. */
    private Set<Long> sound(Server origin, int edition, Set<Long> wanted) {
        Set<Long> sound = stock(origin, edition);
        sound.retainAll(wanted);
        List<Long> unread = sound.stream().sorted().toList();
        while (!unread.isEmpty()) {
            Reading reading = ask(
                    origin,
                    OriginRoutes.READING,
                    edition,
                    unread.subList(0, Math.min(unread.size(), KEYS_PER_CALL)),
                    Reading.class);
            reading.unsound().forEach(sound::remove);
            unread = unread.subList(reading.count(), unread.size());
        }
        return sound;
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
                .gather(Gatherers.windowFixed(KEYS_PER_CALL))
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
        } catch (BadInput unknown) {
            throw new BadInput(
                    origin.name() + " did not say what it holds (" + unknown.getMessage() + "); first upgrade it",
                    unknown);
        }
    }
}
