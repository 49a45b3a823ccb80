package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.common.io.Json;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an origin asks of the other origins. Thread-safe; every call blocks. */
public final class OtherOrigins {
    private static final Logger LOG = LoggerFactory.getLogger(OtherOrigins.class);

    /** A peer that held an upload up gets none for this long, and fetches what it missed by itself. */
    private static final Duration REST = Duration.ofSeconds(5);

    private final OriginWatch watch;
    private final Map<Server, Long> restingUntilNs = new ConcurrentHashMap<>();

    /** Starts anywhere, so that a restart is a change too. */
    private final long firstCount = new SecureRandom().nextInt();

    /** By index, how many uploads each origin was left without. */
    private final Map<Integer, Long> unshared = new ConcurrentHashMap<>();

    private final AtomicLong relinked = new AtomicLong(new SecureRandom().nextLong(1, 1L << 52));

    OtherOrigins(OriginWatch watch) {
        this.watch = watch;
    }

    boolean exist() {
        return !watch.all().isEmpty();
    }

    int count() {
        return watch.all().size();
    }

    List<Server> all() {
        return watch.all();
    }

    /** Those of these that are not known to be silent. */
    List<Server> reachable(List<Server> needed) {
        watch.need(needed);
        return needed.stream().filter(peer -> !watch.isSilent(peer)).toList();
    }

    List<Server> reachable() {
        return watch.reachable();
    }

    Map<Server, OriginWatch.Standing> standings() {
        return watch.standings();
    }

    /** By its last word, of a live edition that it keeps. */
    boolean lacksSomeOf(Server peer, int title) {
        OriginWatch.Standing standing = watch.standing(peer);
        return standing != null && standing.incomplete().contains(title);
    }

    long unshared() {
        return firstCount
                + unshared.values().stream().mapToLong(Long::longValue).sum();
    }

    /** The same for one origin, which is asking, and so may just have come back. It changes with the list of origins too, since uploads went by the old one. */
    long unsharedWith(int asker) {
        watch.need(all().stream().filter(peer -> peer.index() == asker).toList());
        return firstCount + all().hashCode() + unshared.getOrDefault(asker, 0L);
    }

    long relinked() {
        return relinked.get();
    }

    /** Has the others compare their links with this origin's. */
    void onRelinked() {
        relinked.incrementAndGet();
    }

    /**
     * Passes an upload on to these at once. One that fails or takes too long is left to catch up.
     *
     * @throws BadInput if one holds other bytes under its keys, as when two publishers of a stream use different origins
     */
    void share(List<Server> with, String path, byte[] body, Duration patience) throws IOException {
        watch.need(with);
        List<FutureTask<Boolean>> sends = with.stream()
                .map(peer -> new FutureTask<>(() -> send(peer, path, body, patience)))
                .toList();
        sends.forEach(Thread::startVirtualThread);
        for (int at = 0; at < sends.size(); at++) {
            if (!OriginWatch.await(sends.get(at), () -> false)) {
                unshared.merge(with.get(at).index(), 1L, Long::sum);
            }
        }
    }

    /** Passes live parts on, and waits for nobody. One that misses them reads through if it is asked for them. */
    void toss(List<Server> to, String path, byte[] body) {
        long untilNs = System.nanoTime() + PartRoutes.USELESS_AFTER.toNanos();
        for (Server peer : reachable(to)) {
            Thread.startVirtualThread(new FutureTask<>(
                    () -> watch.call(peer, "PUT", path, body, () -> System.nanoTime() - untilNs > 0)));
        }
    }

    /** Gives an upload to the first of these that takes it. A refusal is thrown as it came. */
    void handOver(List<Server> keepers, String path, byte[] body) throws IOException {
        IOException failure = new IOException("none of its origins is in reach");
        for (Server keeper : reachable(keepers)) {
            try {
                watch.call(keeper, "PUT", path, body, () -> watch.isSilent(keeper) || watch.isStuck(keeper));
                return;
            } catch (IOException e) {
                failure = e;
            }
        }
        throw failure;
    }

    /** What those that answer in time say of a live edition. They first take the {@code circle} into theirs. */
    List<Fence.Word> words(List<Server> asked, int title, long circle, Duration patience) {
        long untilNs = System.nanoTime() + patience.toNanos();
        String path = OriginRoutes.TERM + "?title=" + title + "&circle=" + circle;
        return asked.stream()
                .gather(Gatherers.mapConcurrent(Math.max(1, asked.size()), peer -> word(peer, path, untilNs)))
                .flatMap(Optional::stream)
                .toList();
    }

    private Optional<Fence.Word> word(Server peer, String path, long untilNs) {
        try {
            byte[] json = watch.call(peer, "GET", path, new byte[0], () -> System.nanoTime() - untilNs > 0);
            return Optional.of(Json.MAPPER.readValue(json, Fence.Word.class));
        } catch (IOException | BadInput _) {
            return Optional.empty();
        }
    }

    /** The keys that the peer holds, of one title or, with {@code &track=K} as the filter, of one track. */
    List<Long> stock(Server peer, int title, String filter) throws IOException {
        return stock(watch, peer, title, filter);
    }

    public static List<Long> stock(OriginWatch watch, Server peer, int title, String filter) throws IOException {
        byte[] json = watch.call(peer, "GET", OriginRoutes.STOCK + "?title=" + title + filter, new byte[0]);
        return Arrays.stream(Json.MAPPER.readValue(json, long[].class)).boxed().toList();
    }

    /** Those of the first few keys that the peer has, in order and unverified. Empty if it has none of them all. */
    List<Segment> copies(Server peer, List<Long> keys) throws IOException {
        return copies(watch, peer, keys);
    }

    /** The same for one live segment, which waits behind no repair. */
    List<Segment> liveCopy(Server peer, long key) throws IOException {
        return copies(watch, peer, OriginRoutes.COPIES + "?live=1", List.of(key));
    }

    /** The same for a live part, which waits for no disk. */
    List<Segment> partCopy(Server peer, long key) throws IOException {
        return partCopy(watch, peer, key);
    }

    public static List<Segment> partCopy(OriginWatch watch, Server origin, long key) throws IOException {
        return decoded(origin, watch.call(origin, "GET", PartRoutes.COPIES + "?key=" + key, new byte[0]));
    }

    /** The links that the peer has for these keys, unverified. */
    Links links(Server peer, int title, List<Long> keys) throws IOException {
        String path = OriginRoutes.LINK_COPIES + "?title=" + title;
        return Json.MAPPER.readValue(watch.call(peer, "POST", path, Json.MAPPER.writeValueAsBytes(keys)), Links.class);
    }

    Links.Summary summary(Server peer, int title) throws IOException {
        byte[] json = watch.call(peer, "GET", OriginRoutes.LINKS + "?title=" + title, new byte[0]);
        return Json.MAPPER.readValue(json, Links.Summary.class);
    }

    public static List<Segment> copies(OriginWatch watch, Server origin, List<Long> keys) throws IOException {
        return copies(watch, origin, OriginRoutes.COPIES, keys);
    }

    private static List<Segment> copies(OriginWatch watch, Server origin, String path, List<Long> keys)
            throws IOException {
        return decoded(origin, watch.download(origin, path, Json.MAPPER.writeValueAsBytes(keys)));
    }

    private static List<Segment> decoded(Server origin, byte[] answer) throws IOException {
        List<Segment> segments = SegmentCodec.decode(answer);
        if (segments == null) {
            throw new IOException(origin.name() + " did not answer with segments");
        }
        return segments;
    }

    private boolean send(Server peer, String path, byte[] body, Duration patience) {
        long untilNs = System.nanoTime() + patience.toNanos();
        BooleanSupplier isOut = () -> watch.isSilent(peer) || watch.writeMs(peer) > patience.toMillis();
        Long restingUntil = restingUntilNs.get(peer);
        if (isOut.getAsBoolean() || (restingUntil != null && System.nanoTime() - restingUntil < 0)) {
            return false;
        }
        // A late copy is left to arrive. Ending the call would cost an origin that is already short of time a new
        // handshake.
        FutureTask<byte[]> copy = new FutureTask<>(() -> watch.call(
                peer, "PUT", path, body, () -> isOut.getAsBoolean() || System.nanoTime() - untilNs > REST.toNanos()));
        Thread.startVirtualThread(copy);
        try {
            OriginWatch.await(copy, () -> System.nanoTime() - untilNs > 0);
            return true;
        } catch (IOException | BadInput e) {
            if (e instanceof BadInput refusal && String.valueOf(e.getMessage()).endsWith(OriginStore.TAKEN)) {
                throw refusal;
            }
            if (System.nanoTime() - untilNs > 0) {
                restingUntilNs.put(peer, System.nanoTime() + REST.toNanos());
            }
            LOG.warn("cannot pass an upload on: {}", e.getMessage());
            return false;
        }
    }
}
