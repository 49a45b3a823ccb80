package hearthcast.origin.host;

import hearthcast.client.cluster.Server;
import hearthcast.core.catalog.Title;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;

/** Brings segments and links from other origins to this one's disk. Thread-safe; every call blocks. */
final class Refill {
    private static final int KEYS_PER_CALL = 256;
    private static final int TITLES_AT_ONCE = 4;

    private final OriginStore store;
    private final OtherOrigins peers;
    private final LongConsumer onStored;
    private final IntConsumer onLinked;
    private final LongAdder copied = new LongAdder();

    Refill(OriginStore store, OtherOrigins peers, LongConsumer onStored, IntConsumer onLinked) {
        this.store = store;
        this.peers = peers;
        this.onStored = onStored;
        this.onLinked = onLinked;
    }

    /** Runs a job for each title, a few at a time. */
    static void forEach(List<Title> titles, Consumer<Title> job) throws IOException, InterruptedException {
        try (ExecutorService threads = Executors.newFixedThreadPool(
                TITLES_AT_ONCE,
                Thread.ofPlatform().daemon().name("origin-repair-", 0).factory())) {
            for (Future<Object> done : threads.invokeAll(titles.stream()
                    .map(title -> Executors.callable(() -> job.accept(title)))
                    .toList())) {
                OriginWatch.await(done, () -> false);
            }
        }
    }

    long copied() {
        return copied.sum();
    }

    /** Stores what another origin sent, if it is the publisher's. */
    void accept(List<Segment> segments) throws IOException {
        store.put(segments);
        copied.add(segments.size());
        segments.forEach(segment -> onStored.accept(SegmentCodec.key(segment)));
    }

    /**
     * Fetches those of a title's {@code offered} keys that are not {@code held}, and adds them to that.
     *
     * @param goesOn asked between calls
     * @return whether it came to the last of them
     */
    boolean fetch(Server peer, Title title, List<Long> offered, Set<Long> held, BooleanSupplier goesOn)
            throws IOException {
        List<Long> wanted = offered.stream()
                .filter(key -> !held.contains(key) && !store.isTrimmed(key))
                .toList();
        for (int from = 0; from < wanted.size(); ) {
            if (from > 0 && !goesOn.getAsBoolean()) {
                return false;
            }
            List<Long> asked = wanted.subList(from, Math.min(wanted.size(), from + KEYS_PER_CALL));
            if (!title.live()) {
                fetchLinks(peer, title.id(), asked, held);
            }
            from += fetchCopies(peer, asked, held);
        }
        return true;
    }

    private void fetchLinks(Server peer, int title, List<Long> keys, Set<Long> held) throws IOException {
        Links links = peers.links(peer, title, keys);
        if (!links.links().isEmpty()) {
            store.put(links);
            onLinked.accept(title);
            copied.add(links.links().size());
            links.links().forEach(link -> held.add(link.key()));
        }
    }

    /** Returns how many of the keys one answer has dealt with. */
    private int fetchCopies(Server peer, List<Long> keys, Set<Long> held) throws IOException {
        List<Long> left = keys.stream().filter(key -> !held.contains(key)).toList();
        List<Segment> copies = left.isEmpty() ? List.of() : peers.copies(peer, left);
        accept(copies);
        copies.forEach(segment -> held.add(SegmentCodec.key(segment)));
        int last = copies.isEmpty() ? -1 : keys.indexOf(SegmentCodec.key(copies.getLast()));
        return last < 0 ? keys.size() : last + 1;
    }
}
