package hearthcast.server.origin;

import hearthcast.BadInput;
import hearthcast.client.admin.Unauthorized;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A live stream cannot wait for an origin that is away, so one origin may confirm a segment alone. The publisher is then the
 * second copy: it keeps each segment until two origins have it, in two sites if there are two, and sends it again if none in reach does. Thread-safe.
 */
final class SecondCopies implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(SecondCopies.class);
    private static final Duration LOOK_EVERY = Duration.ofSeconds(1);

    private final OriginWatch watch;
    private final long mostBytes;
    private final Thread looker;

    /** Oldest first. */
    private final SequencedMap<Long, Segment> kept = new LinkedHashMap<>();

    private long keptBytes;
    private boolean hasOverflowed;

    SecondCopies(OriginWatch watch, long mostBytes) {
        this.watch = watch;
        this.mostBytes = mostBytes;
        looker = Thread.ofVirtual().name("second-copies").start(this::keepLooking);
    }

    /** An origin has confirmed these. */
    synchronized void keep(List<Segment> segments) {
        if (watch.all().size() < 2) {
            return;
        }
        for (Segment segment : segments) {
            keptBytes += kept.putIfAbsent(SegmentCodec.key(segment), segment) == null ? SegmentCodec.bytes(segment) : 0;
        }
        while (keptBytes > mostBytes) {
            keptBytes -= SegmentCodec.bytes(kept.pollFirstEntry().getValue());
            if (!hasOverflowed) {
                hasOverflowed = true;
                LOG.warn("Only one origin takes the stream, and no other copy of its older segments is kept");
            }
        }
    }

    synchronized void forget(LongPredicate keys) {
        kept.keySet().removeIf(keys::test);
        keptBytes = kept.values().stream().mapToLong(SegmentCodec::bytes).sum();
        hasOverflowed &= !kept.isEmpty();
    }

    /** Nothing is left for the origins to fetch from each other, since they may be cut apart. */
    @Override
    public void close() {
        looker.interrupt();
        look(true);
        int alone = snapshot().size();
        if (alone > 0) {
            LOG.warn("{} live segments are not on two origins; start the others, which fetch them", alone);
        }
    }

    private void keepLooking() {
        while (true) {
            try {
                Thread.sleep(LOOK_EVERY);
            } catch (InterruptedException _) {
                return;
            }
            look(false);
        }
    }

    private synchronized List<Segment> snapshot() {
        return List.copyOf(kept.values());
    }

    private void look(boolean isLast) {
        snapshot().stream()
                .collect(Collectors.groupingBy(segment -> SegmentKey.title(SegmentCodec.key(segment))))
                .forEach((title, segments) -> look(title, segments, isLast));
    }

    private void look(int title, List<Segment> segments, boolean isLast) {
        List<Server> all = watch.all();
        Map<Server, Set<Long>> stocks = new HashMap<>();
        for (Server origin : Keepers.of(title, all)) {
            if (watch.isSilent(origin) || watch.isStuck(origin)) {
                continue;
            }
            try {
                stocks.put(origin, new HashSet<>(OtherOrigins.stock(watch, origin, title, "")));
            } catch (IOException | BadInput _) {
                // It counts as holding nothing, and is asked again at the next look.
            }
        }
        Set<Long> settled = new HashSet<>();
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            List<Server> lacking = stocks.keySet().stream()
                    .filter(origin -> !stocks.getOrDefault(origin, Set.of()).contains(key))
                    .toList();
            Set<Server> holders = new HashSet<>(stocks.keySet());
            lacking.forEach(holders::remove);
            boolean sends = holders.isEmpty() || (isLast && !Sites.areEnough(holders, all));
            for (Server origin : sends ? lacking : List.<Server>of()) {
                try {
                    watch.call(origin, "PUT", OriginRoutes.COPIES, SegmentCodec.encode(List.of(segment)));
                    holders.add(origin);
                } catch (IOException | Unauthorized _) {
                    stocks.remove(origin);
                } catch (BadInput _) {
                    settled.add(key); // Its edition has been purged, or its signature retired.
                }
            }
            if (Sites.areEnough(holders, all)) {
                settled.add(key);
            }
        }
        forget(settled::contains);
    }
}
