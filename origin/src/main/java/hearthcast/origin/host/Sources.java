package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.Server;
import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.admin.AdminServer;
import hearthcast.origin.source.HttpSource;
import hearthcast.origin.source.HttpSource.Patience;
import hearthcast.origin.source.SourceAccess;
import hearthcast.origin.source.Urls;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads in-place titles from the service's own store, and passes on only what matches the signed hashes. A title stays
 * failing until the very segment that failed can be read again, or the title is published again. Thread-safe; reads block.
 */
final class Sources {
    private static final Logger LOG = LoggerFactory.getLogger(Sources.class);
    private static final Duration RETRY_EVERY = Duration.ofSeconds(5);

    /** Every read may be billed, so few are made without a viewer. */
    private static final int MOST_RETRIES = 8;

    private static final Duration SAMPLE_EVERY = Duration.ofMinutes(1);
    private static final int MOST_CLIENTS = 256;

    /** A read may take this long, and a second more for each so many bytes. A store that only trickles has failed. */
    private static final Duration SHORTEST_LIMIT = Duration.ofSeconds(10);

    /**
     * The same at a host that has failed a read slowly, until it answers one quickly. A cold packager or archive takes long to begin, and this outlasts the
     * 20 s that {@code publish} and players give it.
     */
    private static final Duration SHORTEST_LIMIT_IF_SLOW = Duration.ofSeconds(45);

    /** A read that takes longer is slow. A mirror that is silent for so long is left for the next, unless its host is known to be. */
    private static final Duration SLOW = Duration.ofSeconds(5);

    private static final Duration LONGEST_SILENCE = Duration.ofSeconds(30);
    private static final int SLOWEST_BYTES_PER_S = 100_000;

    /** Leaves a quarter of an origin's searches to the other stores, and to the other origins. */
    static final int MOST_READS_PER_HOST = 96;

    private record Failure(long key, String why) {}

    private record Client(SourceAccess access, Duration silence) {}

    private final OriginStore store;
    private final OtherOrigins peers;
    private final Supplier<Listing> listing;
    private final FreshUrls fresh;
    private final LongSupplier clockNs;
    private final Map<Client, HttpSource> clients = new ConcurrentHashMap<>();
    private final Set<String> slowHosts = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Failure> failing = new ConcurrentHashMap<>();
    private final ReadShares room = new ReadShares(MOST_READS_PER_HOST);
    private final LongAdder changed = new LongAdder();
    private final LongAdder unavailable = new LongAdder();

    Sources(OriginStore store, OtherOrigins peers, Supplier<Listing> listing, Relister relister, LongSupplier clockNs) {
        this.fresh = new FreshUrls(
                relister, store::read, clockNs, Runtime.getRuntime().maxMemory() / 8);
        this.clockNs = clockNs;
        this.store = store;
        this.peers = peers;
        this.listing = listing;
    }

    boolean isInPlace(int title) {
        return listing.get().isInPlace(title);
    }

    /** Null if the segment has no link, or the source fails. Another origin may have a link or a token that this one missed. */
    @Nullable
    Segment read(long key) throws IOException {
        Links mine = store.links(SegmentKey.title(key), List.of(key));
        Segment segment = follow(mine);
        if (segment != null) {
            return segment;
        }
        for (Server peer : peers.reachable()) {
            try {
                Links theirs = peers.links(peer, SegmentKey.title(key), List.of(key));
                if (isNews(theirs, mine)) {
                    store.put(theirs);
                    return follow(store.links(SegmentKey.title(key), List.of(key)));
                }
            } catch (IOException | BadInput e) {
                LOG.debug("no link for {}: {}", SegmentKey.format(key), e.getMessage());
            }
        }
        return null;
    }

    /** Tries failing titles again. After a success the next are tried at once, so a source that returns clears quickly. */
    Duration retry() throws IOException {
        failing.keySet().removeIf(title -> !listing.get().pageOf(title).titles().containsKey(title));
        List<Failure> failures = new ArrayList<>(failing.values());
        Collections.shuffle(failures);
        boolean cured = false;
        for (Failure failure : failures.subList(0, Math.min(MOST_RETRIES, failures.size()))) {
            cured |= read(failure.key) != null;
        }
        return cured ? Duration.ZERO : RETRY_EVERY;
    }

    /** Reads one segment at random, so that a dead source or an expired token shows before a viewer meets it. */
    Duration sample() throws IOException {
        List<Title> titles = listing.get().titles().stream()
                .filter(title -> isInPlace(title.id()))
                .toList();
        List<Long> keys = titles.isEmpty()
                ? List.of()
                : List.copyOf(store.linked(any(titles).id()));
        if (!keys.isEmpty()) {
            read(any(keys));
        }
        return SAMPLE_EVERY;
    }

    void report(AdminServer admin) {
        Metrics metrics = admin.metrics();
        metrics.gauge("origin_source_titles_failing", "In-place titles that their source fails.", failing::size);
        metrics.counter("origin_source_bytes", "Bytes read from the service's own store.", fresh::readBytes);
        String help = "Reads from the service's own store that failed.";
        metrics.counter("origin_source_failures", help, changed::sum, "reason", "changed");
        metrics.counter("origin_source_failures", help, unavailable::sum, "reason", "unavailable");
        admin.health("source", this::problem);
    }

    /** Empty unless this title is failing. */
    String failure(int title) {
        Failure failure = failing.get(title);
        return failure == null ? "" : failure.why;
    }

    @Nullable
    String problem() {
        return failing.values().stream()
                .min(Comparator.comparingLong(Failure::key))
                .map(failure -> failure.why + (failing.size() > 1 ? " (" + failing.size() + " titles fail)" : ""))
                .orElse(null);
    }

    private static boolean isNews(Links theirs, Links mine) {
        return !theirs.links().isEmpty()
                && (mine.links().isEmpty()
                        || theirs.permit().isNewsTo(mine.permit())
                        || theirs.links().getFirst().stamp()
                                > mine.links().getFirst().stamp());
    }

    private @Nullable Segment follow(Links found) {
        if (found.links().isEmpty()) {
            return null;
        }
        SourceLink link = found.links().getFirst();
        String host = link.location().url().getAuthority();
        if (!room.tryTake(host)) {
            return null;
        }
        try {
            byte[] content = readInTime(link, found.permit().accessFor(link));
            failing.computeIfPresent(found.title(), (_, failure) -> failure.key == link.key() ? null : failure);
            return new Segment(link.manifest(), content);
        } catch (IOException e) {
            (e instanceof FreshUrls.Changed ? changed : unavailable).increment();
            Title current = listing.get().pageOf(found.title()).titles().get(found.title());
            if (current != null) {
                String why = "'" + current.name() + "' cannot be read: " + e.getMessage();
                if (failing.put(current.id(), new Failure(link.key(), why)) == null) {
                    LOG.warn("{}", why);
                }
            }
            return null;
        } finally {
            room.giveBack(host);
        }
    }

    private byte[] readInTime(SourceLink link, SourceAccess access) throws IOException {
        Location place = link.location();
        int size = link.claim().size();
        String host = place.url().getAuthority();
        boolean isSlow = slowHosts.contains(host);
        Duration limit = (isSlow ? SHORTEST_LIMIT_IF_SLOW : SHORTEST_LIMIT).plusSeconds(size / SLOWEST_BYTES_PER_S);
        HttpSource client =
                client(new Client(access, isSlow || access.session().mirrors().isEmpty() ? LONGEST_SILENCE : SLOW));
        long startNs = clockNs.getAsLong();
        BooleanSupplier isLate = () -> clockNs.getAsLong() - startNs > limit.toNanos();
        FutureTask<byte[]> read = new FutureTask<>(() -> fresh.read(
                link, access, () -> client.readChecked(place.url(), place.offset(), size, link.claim()::matches)));
        Thread.startVirtualThread(read);
        try {
            return OriginWatch.await(read, isLate);
        } catch (IOException e) {
            throw read.isDone() || !isLate.getAsBoolean()
                    ? e
                    : new IOException(Urls.shown(place.url()) + " has not arrived in " + limit.toSeconds() + " s", e);
        } finally {
            read.cancel(true);
            if (clockNs.getAsLong() - startNs < SLOW.toNanos()) {
                slowHosts.remove(host);
            } else if (read.state() != Future.State.SUCCESS) {
                slowHosts.add(host);
            }
        }
    }

    /** A client with authorities of its own keeps its connections only while it is kept. */
    private HttpSource client(Client wanted) {
        if (clients.size() > MOST_CLIENTS) {
            clients.clear();
        }
        return clients.computeIfAbsent(
                wanted, _ -> new HttpSource(wanted.access, new Patience(wanted.silence, Integer.MAX_VALUE, 1)));
    }

    private static <T> T any(List<T> some) {
        return some.get(ThreadLocalRandom.current().nextInt(some.size()));
    }
}
