package hearthcast.server.origin;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.client.hls.Piece;
import hearthcast.client.hls.TitleIndex;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps count of what this origin lacks, and fetches it from the others. Thread-safe.
 *
 * <p>The catalogue says which segments an on-demand title has, and its index which keys. Of a live title that it keeps, the origin wants
 * whatever another holds.
 */
final class Repair {
    private static final int TITLES_AT_ONCE = 4;
    private static final int KEYS_PER_CALL = 256;
    private static final Duration SHORTEST_PAUSE = Duration.ofSeconds(1);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(30);

    /** Rounds that fetch nothing take at most a tenth of the time. */
    private static final int IDLE_FACTOR = 9;

    /** An on-demand title that seems whole is compared with so many others, in case it lacks a key. */
    private static final int OPINIONS = 2;

    /** Below one segment in this many, serving through costs less than giving up the origin's share of the cap. */
    private static final int FAR_BEHIND = 100;

    private final OriginStore store;
    private final Supplier<Listing> listing;
    private final OtherOrigins peers;
    private final OwnChannels own;
    private final LongConsumer onStored;
    private final Map<Integer, Long> lackingByTitle = new ConcurrentHashMap<>();

    /** What it has yet to copy of live titles. Viewers get that through it, so it counts only against its health. */
    private final Map<Integer, Long> uncopiedByTitle = new ConcurrentHashMap<>();

    private final Map<Integer, List<Long>> keysByTitle = new ConcurrentHashMap<>();
    private final Set<Integer> due = ConcurrentHashMap.newKeySet();
    private final LongAdder repaired = new LongAdder();
    private volatile long listedSegments;
    private volatile @Nullable String obstacle;

    /** {@link #follow} owns these. */
    private Map<Integer, Nonce> known = Map.of();

    private @Nullable Catalog followed;
    private int followedRotations;

    /** {@link #catchUpLive} owns it. By title, each origin's count of what it had not shared when they were last compared. */
    private final Map<Integer, Map<Server, Long>> unsharedSeen = new HashMap<>();

    /** Likewise. The live titles that were listed before this origin started, or that it has not always kept. */
    private final Set<Integer> keptBefore = new HashSet<>();

    Repair(OriginStore store, Supplier<Listing> listing, OtherOrigins peers, OwnChannels own, LongConsumer onStored) {
        this.own = own;
        this.store = store;
        this.listing = listing;
        this.peers = peers;
        this.onStored = onStored;
        listing.get().catalog().titles().stream().filter(Title::live).forEach(title -> keptBefore.add(title.id()));
    }

    long lacking() {
        return lackingByTitle.values().stream().mapToLong(Long::longValue).sum();
    }

    long lacking(int title) {
        return lackingByTitle.getOrDefault(title, 0L);
    }

    long repaired() {
        return repaired.sum();
    }

    /** Judged against the best other origin, so that two which have both lost much never both stand back. */
    boolean isFarBehind() {
        long lacking = lacking();
        return peers.standings().values().stream()
                .anyMatch(peer -> !peer.stuck() && isFarMore(lacking, peer.lacking()));
    }

    /** Whether another origin can stand in for this one, by what it says of its disk. */
    boolean isAnotherAble() {
        long lacking = lacking();
        return peers.standings().values().stream()
                .anyMatch(peer -> !peer.stuck() && !isFarMore(peer.lacking(), lacking));
    }

    private boolean isFarMore(long lacking, long than) {
        return (lacking - than) * FAR_BEHIND > listedSegments;
    }

    /** For the health check. */
    @Nullable
    String problem() {
        Map<Integer, Long> byTitle = new HashMap<>(lackingByTitle);
        uncopiedByTitle.forEach((title, count) -> byTitle.merge(title, count, Math::max));
        long lacking = byTitle.values().stream().mapToLong(Long::longValue).sum();
        if (lacking == 0) {
            return null;
        }
        String outlook = peers.reachable().isEmpty()
                ? "no other origin is in reach"
                : Objects.requireNonNullElse(obstacle, "fetching them from the other origins");
        if (!listing.get().settings().rotations().isEmpty()
                && store.outdated().stream().anyMatch(this::isCurrent)) {
            outlook += "; some are signed with a retired key, which `rotate-keys --manifest-key --retire` mends";
        }
        return "%,d missing or damaged in %,d titles; %s%s"
                .formatted(lacking, byTitle.size(), outlook, isFarBehind() ? "; taking no requests" : "");
    }

    /** Has the next round look at this title. */
    void suspect(int title) {
        due.add(title);
    }

    /** Counts what is lacking of a title now, and has the next round look at it. */
    void check(Title title) {
        try {
            store.keepOnly(title.id(), title.nonce());
            if (!own.stores(title)) {
                return;
            }
            NavigableSet<Long> held = store.stock(title.id());
            count(title, held);
            if (held.isEmpty() && peers.exist()) {
                // Only another origin can say how much there is.
                countUncopied(title, 1);
            }
        } catch (IOException | DirectoryIteratorException e) {
            onUnreadable(title, e);
        }
        suspect(title.id());
    }

    /** Checks the titles that are new in the catalogue, those of which the disk has nothing first. From one thread. */
    void follow() throws IOException {
        Catalog now = listing.get().catalog();
        int rotations = listing.get().settings().rotations().size();
        if (rotations != followedRotations) {
            // A key may have been retired.
            known = Map.of();
        } else if (now.equals(followed)) {
            return;
        }
        listedSegments =
                listing.get().titles().stream().mapToLong(Repair::segments).sum();
        lackingByTitle.keySet().removeIf(id -> !isCurrent(id));
        Set<Integer> present = new HashSet<>(store.titles());
        for (Title title : now.titles().stream()
                .filter(title -> !title.nonce().equals(known.get(title.id())))
                .sorted(Comparator.comparing(title -> present.contains(title.id())))
                .toList()) {
            keysByTitle.remove(title.id());
            check(title);
        }
        known = now.titles().stream().collect(Collectors.toUnmodifiableMap(Title::id, Title::nonce));
        followed = now;
        followedRotations = rotations;
    }

    /** One round over the titles that are due: live ones first, then the most popular. */
    Duration mendDue() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        long before = repaired();
        Catalog now = listing.get().catalog();
        lackingByTitle.keySet().removeIf(id -> !isCurrent(id));
        uncopiedByTitle.keySet().removeIf(id -> !isCurrent(id));
        due.removeIf(id -> now.title(id) == null);
        keysByTitle.keySet().removeIf(id -> now.title(id) == null);
        List<Callable<Boolean>> jobs = due.stream()
                .map(now::title)
                .filter(Objects::nonNull)
                .sorted(Comparator.comparing(Title::live)
                        .thenComparingDouble(Title::popularity)
                        .reversed())
                .<Callable<Boolean>>map(title -> () -> mend(title))
                .toList();
        try (ExecutorService threads = Executors.newFixedThreadPool(
                TITLES_AT_ONCE,
                Thread.ofPlatform().daemon().name("origin-repair-", 0).factory())) {
            for (Future<Boolean> job : threads.invokeAll(jobs)) {
                OriginWatch.await(job, () -> false);
            }
        }
        long idleNs = repaired() == before ? (System.nanoTime() - startNs) * IDLE_FACTOR : 0;
        return Duration.ofNanos(Math.clamp(idleNs, SHORTEST_PAUSE.toNanos(), LONGEST_PAUSE.toNanos()));
    }

    /**
     * Compares its live titles with an origin that has taken something and could not pass it on to this one. A title that
     * others may have kept before is compared with every origin once, and any other only with its keepers. From one thread.
     */
    Duration catchUpLive() {
        List<Title> live =
                listing.get().catalog().titles().stream().filter(Title::live).toList();
        Map<Server, OriginWatch.Standing> standings = peers.standings();
        Set<Integer> ids = live.stream().map(Title::id).collect(Collectors.toSet());
        unsharedSeen.keySet().retainAll(ids);
        keptBefore.retainAll(ids);
        for (Title title : live) {
            if (!own.stores(title)) {
                keptBefore.add(title.id());
                unsharedSeen.remove(title.id());
                continue;
            }
            Map<Server, Long> seen = unsharedSeen.computeIfAbsent(title.id(), _ -> new HashMap<>());
            for (Server peer : keptBefore.contains(title.id()) ? peers.all() : own.otherKeepers(title.id())) {
                OriginWatch.Standing standing = standings.get(peer);
                if (standing == null || Objects.equals(seen.get(peer), standing.unshared())) {
                    continue;
                }
                if (catchUp(peer, title)) {
                    seen.put(peer, standing.unshared());
                } else {
                    standings.remove(peer); // It is spared the rest of this round.
                }
            }
        }
        return SHORTEST_PAUSE;
    }

    private boolean catchUp(Server peer, Title title) {
        try {
            if (fetchFrom(peer, title, store.stock(title.id()))) {
                suspect(title.id()); // Which settles its health.
            }
            return true;
        } catch (IOException | BadInput | DirectoryIteratorException _) {
            suspect(title.id()); // Which reports the obstacle.
            return false;
        }
    }

    /** Stores what another origin sent, if it is the publisher's. */
    void accept(List<Segment> segments) throws IOException {
        store.put(segments);
        repaired.add(segments.size());
        segments.forEach(segment -> onStored.accept(SegmentCodec.key(segment)));
    }

    /** Returns whether the title is settled; otherwise it stays due. */
    private boolean mend(Title title) {
        due.remove(title.id());
        if (!own.stores(title)) {
            lackingByTitle.remove(title.id());
            uncopiedByTitle.remove(title.id());
            return true;
        }
        boolean settled = false;
        try {
            NavigableSet<Long> held = store.stock(title.id());
            int opinions = 0;
            String failure = null;
            for (Server peer : own.nearestFirst(
                    title.live() ? peers.reachable(own.otherKeepers(title.id())) : peers.reachable())) {
                if (opinions >= OPINIONS && !title.live() && count(title, held) == 0) {
                    break;
                }
                try {
                    fetchFrom(peer, title, held);
                    opinions++;
                } catch (IOException | BadInput e) {
                    failure = "cannot repair: " + e.getMessage();
                }
            }
            learnKeys(title);
            boolean compared = opinions > 0 || !peers.exist();
            if (count(title, held) > 0) {
                obstacle = Objects.requireNonNullElse(failure, "the other origins lack some of them too");
            } else {
                settled = compared && failure == null;
                obstacle = failure == null ? obstacle : failure;
            }
            if (compared && failure == null) {
                countUncopied(title, 0);
            }
        } catch (IOException | DirectoryIteratorException e) {
            onUnreadable(title, e);
        } finally {
            if (!settled) {
                due.add(title.id());
            }
        }
        return settled;
    }

    /** What cannot be looked at is not known to be there. */
    private void onUnreadable(Title title, Exception cause) {
        obstacle = "cannot read the disk: " + cause;
        if (isCurrent(title.id())) {
            lackingByTitle.put(title.id(), Math.max(1, segments(title)));
        }
    }

    private void learnKeys(Title title) {
        TitleIndex index =
                title.live() || keysByTitle.containsKey(title.id()) ? null : Inheritance.newestIndex(store, title.id());
        if (index != null) {
            keysByTitle.put(
                    title.id(),
                    index.files().values().stream()
                            .flatMap(List::stream)
                            .filter(piece -> piece.track() == Track.KEYS
                                    && piece.edition() == Piece.OWN
                                    && piece.inline() == null)
                            .map(piece -> piece.key(title.id()))
                            .toList());
        }
    }

    /** Returns whether the peer had anything that this origin lacked. */
    private boolean fetchFrom(Server peer, Title title, NavigableSet<Long> held) throws IOException {
        String filter = title.live() || count(title, held) > 0 ? "" : "&track=" + Track.KEYS;
        List<Long> wanted = peers.stock(peer, title.id(), filter).stream()
                .filter(key -> !held.contains(key) && !store.isTrimmed(key))
                .toList();
        boolean wasBehind = !wanted.isEmpty();
        while (!wanted.isEmpty() && listing.get().catalog().title(title.id()) != null) {
            countUncopied(title, wanted.size());
            List<Long> asked = wanted.subList(0, Math.min(wanted.size(), KEYS_PER_CALL));
            obstacle = null;
            Links links = peers.links(peer, title.id(), asked);
            store.put(links);
            repaired.add(links.links().size());
            links.links().forEach(link -> held.add(link.key()));
            fetchCopies(peer, asked.stream().filter(key -> !held.contains(key)).toList(), held);
            count(title, held);
            wanted = wanted.subList(asked.size(), wanted.size());
        }
        return wasBehind;
    }

    private void fetchCopies(Server peer, List<Long> keys, Set<Long> held) throws IOException {
        List<Long> left = keys;
        while (!left.isEmpty()) {
            List<Segment> copies = peers.copies(peer, left);
            accept(copies);
            copies.forEach(segment -> held.add(SegmentCodec.key(segment)));
            int last = copies.isEmpty() ? -1 : left.indexOf(SegmentCodec.key(copies.getLast()));
            left = left.subList(last < 0 ? left.size() : last + 1, left.size());
        }
    }

    private long count(Title title, NavigableSet<Long> held) {
        long lacking = Stream.concat(
                        store.damaged(title.id()).stream()
                                .filter(key ->
                                        title.live() || SegmentKey.track(key) == Track.KEYS || held.contains(key)),
                        keysByTitle.getOrDefault(title.id(), List.of()).stream().filter(key -> !held.contains(key)))
                .distinct()
                .count();
        for (int track = 0; !title.live() && track < title.tracks().size(); track++) {
            int segments = title.tracks().get(track).segments();
            lacking += segments
                    - held.subSet(SegmentKey.of(title.id(), track, 0), SegmentKey.of(title.id(), track, segments))
                            .size();
        }
        if (lacking == 0 || !isCurrent(title.id())) {
            lackingByTitle.remove(title.id());
        } else {
            lackingByTitle.put(title.id(), lacking);
        }
        return lacking;
    }

    private void countUncopied(Title title, long segments) {
        if (segments > 0 && title.live() && isCurrent(title.id())) {
            uncopiedByTitle.put(title.id(), segments);
        } else {
            uncopiedByTitle.remove(title.id());
        }
    }

    /** A replaced edition is repaired too, but is not counted: publishing again is the cure for a lost title. */
    private boolean isCurrent(int title) {
        return listing.get().pageOf(title).titles().containsKey(title);
    }

    private static long segments(Title title) {
        return title.live()
                ? 0
                : title.tracks().stream().mapToLong(Track::segments).sum();
    }
}
