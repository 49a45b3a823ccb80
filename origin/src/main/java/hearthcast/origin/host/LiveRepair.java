package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.index.TrackLayout;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.directory.Keepers;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps count of what this origin lacks of the live editions that it keeps, and fetches whatever another origin holds of them.
 * Thread-safe, but one thread runs its rounds.
 *
 * <p>It must hold its part of the {@link Inventory} of each published title's newest index. The index on its own disk is known to be
 * that one if it is the end, if the publisher is still sending them here, or if this origin is level with every <em>witness</em>:
 * each origin that may have taken uploads since it last knew. At first that is all of them, since keepers change.
 */
final class LiveRepair implements Chores.Round {
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    /** After this a round gives each edition one more call, so that a long recording holds up no running channel. */
    private static final Duration ROUND = Duration.ofSeconds(5);

    /** A publisher is taken to have gone after this, or after so many segments if that is longer. */
    private static final Duration LEAST_SILENCE = Duration.ofSeconds(6);

    private static final int SILENT_SEGMENTS = 3;

    /**
     * @param listedBy the published edition that it was counted for
     * @param newestIndex the key of the edition's own newest index on the disk, or -1
     * @param isFinal whether no later index can list more of the edition
     * @param hasEnded by the catalogue
     */
    private record Count(int listedBy, long newestIndex, boolean isFinal, boolean hasEnded, long lacking) {}

    /** An unbroken run of indexes that a publisher has sent, by key, with the {@link Keepers#bits} at the last. */
    private record Feed(long first, long last, long lastNs, long keepers, boolean beganUnlisted) {}

    /** What is known of one edition, since this origin last became its keeper. */
    private static final class Kept {
        final Nonce nonce;

        /** As {@link Keepers#bits}. */
        volatile long witnesses = -1;

        /** Each origin's {@link OriginWatch.Standing#unshared} from before all that it had was fetched. */
        volatile Map<Server, Long> levelAt = Map.of();

        volatile @Nullable Count count;
        volatile @Nullable String obstacle;
        volatile long restsUntilNs = System.nanoTime();

        Kept(Nonce nonce) {
            this.nonce = nonce;
        }

        long lacking() {
            Count now = count;
            return now == null ? 0 : now.lacking;
        }
    }

    private final OriginStore store;
    private final Supplier<Listing> listing;
    private final OtherOrigins peers;
    private final OwnChannels own;
    private final Refill refill;
    private final Map<Integer, Kept> editions = new ConcurrentHashMap<>();
    private final Map<Integer, Feed> feeds = new ConcurrentHashMap<>();
    private final Set<Integer> suspected = ConcurrentHashMap.newKeySet();

    LiveRepair(OriginStore store, Supplier<Listing> listing, OtherOrigins peers, OwnChannels own, Refill refill) {
        this.store = store;
        this.listing = listing;
        this.peers = peers;
        this.own = own;
        this.refill = refill;
    }

    /** By edition, for those that lack anything. */
    Map<Integer, Long> lacking() {
        Map<Integer, Long> lacking = new HashMap<>();
        editions.forEach((id, kept) -> lacking.put(id, kept.lacking()));
        lacking.values().removeIf(count -> count == 0);
        return lacking;
    }

    /** Why some of that is not being fetched. */
    Optional<String> obstacle() {
        return editions.values().stream()
                .filter(kept -> kept.lacking() > 0)
                .flatMap(kept -> Stream.ofNullable(kept.obstacle))
                .findAny();
    }

    /** For the health check: why it may lack more than it has counted. */
    @Nullable
    String doubt() {
        Map<Server, Long> unshared = unshared();
        for (Title edition : keptEditions()) {
            if (lister(edition) != null && !isSure(edition, unshared)) {
                String why = witnesses(edition).stream()
                        .filter(peer -> !unshared.containsKey(peer))
                        .map(peer -> peer.name() + " may have more, and does not answer")
                        .findFirst()
                        .orElse(Objects.requireNonNullElse(
                                kept(edition).obstacle, "comparing it with the other origins"));
                return "cannot tell whether it has all of '" + edition.name() + "'; " + why;
            }
        }
        return null;
    }

    /** Whether no other origin can have the only copy of a later index than this one's. */
    boolean isSure(Title edition) {
        return own.keeps(edition.id()) && isSure(edition, unshared());
    }

    /** Has the next round look at this edition. */
    void suspect(int edition) {
        suspected.add(edition);
    }

    /** A publisher has just sent this, here or to another keeper. While it runs, it sees to second copies itself. */
    void onPublished(long key) {
        int edition = SegmentKey.title(key);
        if (SegmentKey.track(key) == TrackLayout.INDEX_TRACK) {
            feeds.merge(
                    edition,
                    new Feed(
                            key,
                            key,
                            System.nanoTime(),
                            Keepers.bits(own.keepers(edition)),
                            listing.get().catalog().title(edition) == null),
                    (run, next) -> key >= run.first && key <= run.last + 1
                            ? new Feed(run.first, Math.max(key, run.last), next.lastNs, next.keepers, run.beganUnlisted)
                            : next);
        }
    }

    @Override
    public Duration run() throws IOException, InterruptedException {
        List<Title> all = keptEditions();
        Set<Integer> ids = all.stream().map(Title::id).collect(Collectors.toSet());
        editions.keySet().retainAll(ids);
        suspected.retainAll(ids);
        feeds.entrySet().removeIf(feed -> !ids.contains(feed.getKey()) && isOlder(feed.getValue(), LEAST_SILENCE));
        Map<Server, Long> unshared = new ConcurrentHashMap<>(unshared());
        for (Title edition : all) {
            Kept kept = kept(edition);
            editions.put(edition.id(), kept);
            boolean isUpToDate = isFed(edition) || isLevel(edition, witnesses(edition), unshared);
            kept.witnesses = Keepers.bits(isUpToDate ? own.otherKeepers(edition.id()) : witnesses(edition));
        }
        long untilNs = System.nanoTime() + ROUND.toNanos();
        BooleanSupplier hasTime = () -> System.nanoTime() - untilNs < 0;
        long before = refill.copied();
        Refill.forEach(
                all.stream().filter(edition -> isDue(edition, unshared)).toList(),
                edition -> mend(edition, unshared, hasTime));
        return hasTime.getAsBoolean() || refill.copied() == before ? LOOK_EVERY : Duration.ZERO;
    }

    private boolean isDue(Title edition, Map<Server, Long> unshared) {
        Kept kept = kept(edition);
        Count count = kept.count;
        List<Server> inReach =
                witnesses(edition).stream().filter(unshared::containsKey).toList();
        if (count == null || count.listedBy != idOf(lister(edition)) || !isLevel(edition, inReach, unshared)) {
            return true;
        }
        Feed feed = feeds.get(edition.id());
        return System.nanoTime() - kept.restsUntilNs >= 0
                && (count.lacking > 0
                        || suspected.contains(edition.id())
                        || count.hasEnded != listing.get().isKnownToHaveEnded(edition.id())
                        || (feed != null && count.newestIndex < feed.first));
    }

    /**
     * Compares an edition with every witness in reach, even if only one has changed: another may have fetched what that one has since
     * lost. One that fails once the time is up is taken out of {@code unshared}, which spares it the rest of the round.
     */
    private void mend(Title edition, Map<Server, Long> unshared, BooleanSupplier hasTime) {
        suspected.remove(edition.id());
        Kept kept = kept(edition);
        long startNs = System.nanoTime();
        try {
            if (kept.count == null) {
                kept.count = count(edition, Set.of());
            }
            NavigableSet<Long> held = store.stock(edition.id());
            int heldBefore = held.size();
            Map<Server, Long> level = new HashMap<>();
            Set<Long> elsewhere = new HashSet<>();
            String failure = null;
            for (Server peer : own.nearestFirst(kept.lacking() > 0 ? peers.all() : witnesses(edition))) {
                Long before = unshared.get(peer);
                if (before == null) {
                    continue;
                }
                try {
                    List<Long> offered = peers.stock(peer, edition.id(), "");
                    elsewhere.addAll(offered);
                    if (!refill.fetch(peer, edition, offered, held, hasTime)) {
                        break;
                    }
                    offered.forEach(elsewhere::remove);
                    level.put(peer, before);
                } catch (IOException | BadInput e) {
                    failure = "cannot repair: " + e.getMessage();
                    if (!hasTime.getAsBoolean()) {
                        unshared.remove(peer);
                    }
                }
            }
            kept.count = count(edition, elsewhere);
            kept.levelAt = level;
            boolean isInVain = held.size() == heldBefore;
            kept.obstacle = failure == null && isInVain && kept.lacking() > 0 ? Repair.LOST : failure;
            kept.restsUntilNs =
                    isInVain ? System.nanoTime() + Repair.restAfter(startNs).toNanos() : startNs;
        } catch (IOException | DirectoryIteratorException e) {
            // What cannot be looked at is not known to be there.
            Title lister = lister(edition);
            kept.obstacle = "cannot read the disk: " + e;
            kept.count = new Count(idOf(lister), -1, false, false, lister == null ? 0 : 1);
        }
    }

    /**
     * The index is read first, since all that it lists came before it.
     *
     * @param elsewhere what origins hold whose copying is unfinished
     */
    private Count count(Title edition, Set<Long> elsewhere) throws IOException {
        int id = edition.id();
        Title lister = lister(edition);
        boolean isCurrent = idOf(lister) == id;
        boolean hasEnded = listing.get().isKnownToHaveEnded(id);
        NavigableSet<Long> indexes = store.stock(id, TrackLayout.INDEX_TRACK);
        long newestIndex = indexes.isEmpty() ? -1 : indexes.last();
        Inventory inventory = lister == null ? null : inventory(lister.id());
        Set<Long> lacking = new HashSet<>(
                Objects.requireNonNullElse(inventory, Inventory.NONE).listed());
        lacking.removeIf(key -> SegmentKey.title(key) != id);
        if (isCurrent) {
            lacking.addAll(elsewhere);
            lacking.addAll(store.damaged(id));
            lacking.addAll(indexes.tailSet(newestIndex));
        }
        lacking.removeAll(store.stock(id));
        lacking.removeIf(store::isTrimmed);
        // An overtaken publisher goes on for a moment. Only the other origins can tell what it has deleted meanwhile.
        boolean mayBeDeleted = !isCurrent
                && !lacking.isEmpty()
                && lacking.removeIf(Objects.requireNonNullElse(Inventory.at(store, id), Inventory.NONE)
                        .slidOut());
        boolean lacksEnd = hasEnded && inventory != null && !inventory.hasEnded();
        // No title is listed before it has an index. An edition inherits only at its start, so for an earlier one any
        // will do.
        return new Count(
                idOf(lister),
                newestIndex,
                inventory != null && !mayBeDeleted && (inventory.hasEnded() || !isCurrent),
                hasEnded,
                Math.max(lacking.size(), isCurrent && (indexes.isEmpty() || lacksEnd) ? 1 : 0));
    }

    private @Nullable Inventory inventory(int title) throws IOException {
        return own.keeps(title)
                ? Inventory.at(store, title)
                : Inventory.atAny(peers, own.nearestFirst(peers.reachable(own.keepers(title))), title);
    }

    private boolean isSure(Title edition, Map<Server, Long> unshared) {
        Count count = kept(edition).count;
        return isFed(edition) || (count != null && (count.isFinal || isLevel(edition, witnesses(edition), unshared)));
    }

    /** Whether a publisher is sending its indexes here, and none has been missed since the last count. */
    private boolean isFed(Title edition) {
        Feed feed = feeds.get(edition.id());
        Count count = kept(edition).count;
        long segmentsMs = (long) SILENT_SEGMENTS
                * edition.tracks().get(TrackLayout.INDEX_TRACK).segmentMs();
        return feed != null
                && feed.keepers == Keepers.bits(own.keepers(edition.id()))
                && !isOlder(feed, Duration.ofMillis(Math.max(LEAST_SILENCE.toMillis(), segmentsMs)))
                && (count == null ? feed.beganUnlisted : count.newestIndex >= feed.first);
    }

    private static boolean isOlder(Feed feed, Duration age) {
        return System.nanoTime() - feed.lastNs > age.toNanos();
    }

    private boolean isLevel(Title edition, List<Server> with, Map<Server, Long> unshared) {
        Map<Server, Long> levelAt = kept(edition).levelAt;
        return with.stream()
                .allMatch(peer -> levelAt.containsKey(peer) && levelAt.get(peer).equals(unshared.get(peer)));
    }

    private List<Server> witnesses(Title edition) {
        long bits = kept(edition).witnesses | Keepers.bits(own.keepers(edition.id()));
        return Keepers.among(bits, peers.all());
    }

    /** Of the origins that answer. All change with the list of origins, without waiting for their next probe. */
    private Map<Server, Long> unshared() {
        int origins = peers.all().hashCode();
        return peers.standings().entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey, peer -> peer.getValue().unshared() + origins));
    }

    /** The published edition whose index may list this one's segments. Publishing again is the cure for a lost title. */
    private @Nullable Title lister(Title edition) {
        Title current = listing.get().titleNamed(edition.name());
        return current != null && current.live() ? current : null;
    }

    private static int idOf(@Nullable Title title) {
        return title == null ? -1 : title.id();
    }

    private Kept kept(Title edition) {
        Kept kept = editions.get(edition.id());
        return kept != null && kept.nonce.equals(edition.nonce()) ? kept : new Kept(edition.nonce());
    }

    private List<Title> keptEditions() {
        return listing.get().catalog().titles().stream()
                .filter(title -> title.live() && own.keeps(title.id()))
                .toList();
    }
}
