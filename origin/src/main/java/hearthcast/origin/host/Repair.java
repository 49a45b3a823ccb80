package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.protocol.transfer.Segment;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Keeps count of what this origin lacks, and fetches it from the others. Thread-safe.
 *
 * <p>The catalogue says which segments an on-demand title has, and its index which keys. Live titles are left to {@link LiveRepair}.
 */
final class Repair {
    static final String LOST = "the other origins lack some of them too";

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
    private final Refill refill;
    private final LiveRepair live;
    private final Map<Integer, Long> lackingByTitle = new ConcurrentHashMap<>();
    private final Map<Integer, List<Long>> keysByTitle = new ConcurrentHashMap<>();
    private final Set<Integer> due = ConcurrentHashMap.newKeySet();
    private volatile long listedSegments;
    private volatile @Nullable String obstacle;

    /** {@link #follow} owns these. */
    private Map<Integer, Nonce> known = Map.of();

    private @Nullable Catalog followed;
    private int followedRotations;

    Repair(OriginStore store, Supplier<Listing> listing, OtherOrigins peers, OwnChannels own, Refill refill) {
        this.own = own;
        this.store = store;
        this.listing = listing;
        this.peers = peers;
        this.refill = refill;
        this.live = new LiveRepair(store, listing, peers, own, refill);
    }

    LiveRepair live() {
        return live;
    }

    /** Of on-demand titles. Only those decide whether it stands back, since origins keep different live ones. */
    long lacking() {
        return sum(lackingByTitle);
    }

    long lackingWithLive() {
        return lacking() + sum(live.lacking());
    }

    long lacking(int title) {
        return lackingByTitle.getOrDefault(title, 0L) + live.lacking().getOrDefault(title, 0L);
    }

    long repaired() {
        return refill.copied();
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
        String doubt = live.doubt(); // First, since the count that ends a doubt may find something lacking.
        Map<Integer, Long> byTitle = new HashMap<>(lackingByTitle);
        byTitle.putAll(live.lacking());
        long lacking = sum(byTitle);
        if (lacking == 0) {
            return doubt;
        }
        String outlook = peers.reachable().isEmpty()
                ? "no other origin is in reach"
                : Optional.ofNullable(lackingByTitle.isEmpty() ? null : obstacle)
                        .or(live::obstacle)
                        .orElse("fetching them from the other origins");
        if (!listing.get().settings().rotations().isEmpty()
                && store.outdated().stream().anyMatch(byTitle::containsKey)) {
            outlook += "; some are signed with a retired key, which `rotate-keys --manifest-key --retire` mends";
        }
        return "%,d missing or damaged in %,d titles; %s%s"
                .formatted(lacking, byTitle.size(), outlook, isFarBehind() ? "; taking no requests" : "");
    }

    /** Has the next round look at this title. */
    void suspect(int title) {
        due.add(title);
        live.suspect(title);
    }

    /** Counts what is lacking of a title now, and has the next round look at it. */
    void check(Title title) {
        try {
            store.keepOnly(title.id(), title.nonce());
            if (!title.live()) {
                count(title, store.stock(title.id()));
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

    /** One round over the titles that are due, the most popular first. */
    Duration mendDue() throws IOException, InterruptedException {
        long startNs = System.nanoTime();
        long before = repaired();
        Catalog now = listing.get().catalog();
        lackingByTitle.keySet().removeIf(id -> !isCurrent(id));
        due.removeIf(id -> now.title(id) == null);
        keysByTitle.keySet().removeIf(id -> now.title(id) == null);
        Refill.forEach(
                due.stream()
                        .map(now::title)
                        .filter(Objects::nonNull)
                        .sorted(Comparator.comparingDouble(Title::popularity).reversed())
                        .toList(),
                this::mend);
        return repaired() == before ? Collections.max(List.of(SHORTEST_PAUSE, restAfter(startNs))) : SHORTEST_PAUSE;
    }

    /** The pause after a search that began then, and has fetched nothing. */
    static Duration restAfter(long startNs) {
        return Duration.ofNanos(Math.min((System.nanoTime() - startNs) * IDLE_FACTOR, LONGEST_PAUSE.toNanos()));
    }

    /** See {@link Refill#accept}. */
    void accept(List<Segment> segments) throws IOException {
        refill.accept(segments);
    }

    /** A title that is not settled stays due. */
    private void mend(Title title) {
        due.remove(title.id());
        if (title.live()) {
            lackingByTitle.remove(title.id());
            return;
        }
        boolean settled = false;
        try {
            NavigableSet<Long> held = store.stock(title.id());
            int opinions = 0;
            String failure = null;
            for (Server peer : own.nearestFirst(peers.reachable())) {
                if (opinions >= OPINIONS && count(title, held) == 0) {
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
                obstacle = Objects.requireNonNullElse(failure, LOST);
            } else {
                settled = compared && failure == null;
                obstacle = failure == null ? obstacle : failure;
            }
        } catch (IOException | DirectoryIteratorException e) {
            onUnreadable(title, e);
        } finally {
            if (!settled) {
                due.add(title.id());
            }
        }
    }

    /** What cannot be looked at is not known to be there. */
    private void onUnreadable(Title title, Exception cause) {
        obstacle = "cannot read the disk: " + cause;
        if (isCurrent(title.id())) {
            lackingByTitle.put(title.id(), Math.max(1, segments(title)));
        }
    }

    private void learnKeys(Title title) throws IOException {
        Inventory inventory = keysByTitle.containsKey(title.id()) ? null : Inventory.at(store, title.id());
        if (inventory != null) {
            keysByTitle.put(
                    title.id(),
                    inventory.listed().stream()
                            .filter(key -> SegmentKey.track(key) == Track.KEYS && SegmentKey.title(key) == title.id())
                            .toList());
        }
    }

    private void fetchFrom(Server peer, Title title, NavigableSet<Long> held) throws IOException {
        String filter = count(title, held) > 0 ? "" : "&track=" + Track.KEYS;
        refill.fetch(peer, title, peers.stock(peer, title.id(), filter), held, () -> {
            obstacle = null;
            count(title, held);
            return listing.get().catalog().title(title.id()) != null;
        });
    }

    private long count(Title title, NavigableSet<Long> held) {
        long lacking = Stream.concat(
                        store.damaged(title.id()).stream()
                                .filter(key -> SegmentKey.track(key) == Track.KEYS || held.contains(key)),
                        keysByTitle.getOrDefault(title.id(), List.of()).stream().filter(key -> !held.contains(key)))
                .distinct()
                .count();
        for (int track = 0; track < title.tracks().size(); track++) {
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

    private static long sum(Map<Integer, Long> byTitle) {
        return byTitle.values().stream().mapToLong(Long::longValue).sum();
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
