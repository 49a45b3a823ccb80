package hearthcast.server.publish;

import hearthcast.BadInput;
import hearthcast.client.hls.TrackLayout;
import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.server.publish.Edition.Part;
import hearthcast.server.source.SourceAccess;
import hearthcast.transport.media.Location;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Publishes on-demand editions: every segment first, then one commit that makes the whole title appear.
 *
 * <p>The origins' hashes say what is left to do. A title whose every hash matches is unchanged, and an upload that broke
 * off goes on under its old id with the segments that are missing.
 */
public final class EditionUpload {
    private static final int BATCH_BYTES = 8 << 20;
    private static final int BATCH_SEGMENTS = 256;

    /** The batches in flight have at most so many MiB between them, and each counts for two at least. */
    private static final int MIB_IN_FLIGHT = 48;

    private static final int TITLES_AT_ONCE = 24;

    /** An origin may go down with segments that only it had taken. They are sent again, so many times at most. */
    private static final int MOST_PASSES = 4;

    private static final int FINGERPRINT_CHARS = 32;

    /** Hears from any thread. */
    public interface Listener {
        /** Bytes that the origins already had count as sent. */
        void onProgress(long sentBytes, long totalBytes);

        /** The upload is waiting, and will try again. */
        default void onTrouble(String why) {}
    }

    /** What became of one title of many: either {@code title} or {@code failure} is set. */
    public record Result(
            String name,
            @Nullable Title title,
            boolean unchanged,
            @Nullable Exception failure) {}

    private interface BatchJob {
        /** False ends the pass. */
        boolean run(List<Part> batch) throws IOException;
    }

    private final Destination destination;
    private final Listener listener;
    private final boolean inPlace;
    private final Semaphore room = new Semaphore(MIB_IN_FLIGHT, true);
    private final AtomicLong sentBytes = new AtomicLong();
    private final AtomicLong totalBytes = new AtomicLong();

    /** Set once the cluster is out of reach, so that the rest of a library does not wait for it title by title. */
    private volatile @Nullable IOException outage;

    public EditionUpload(Destination destination, Listener listener) {
        this(destination, listener, false);
    }

    /** With {@code inPlace}, media that have a URL stay there. */
    public EditionUpload(Destination destination, Listener listener, boolean inPlace) {
        this.inPlace = inPlace;
        this.destination = destination;
        this.listener = listener;
    }

    public Title publish(Edition edition, String name) throws IOException, InterruptedException {
        totalBytes.addAndGet(bytes(edition.parts()));
        Title title = new Job(edition, name).run();
        destination.awaitPlayers();
        return title;
    }

    /** Publishes by name, many at a time. One that fails does not stop the others. */
    public List<Result> publishAll(SequencedMap<String, Edition> editions) throws IOException, InterruptedException {
        outage = null;
        List<Callable<Result>> jobs = new ArrayList<>();
        editions.forEach((name, edition) -> {
            totalBytes.addAndGet(bytes(edition.parts()));
            jobs.add(() -> attempt(edition, name));
        });
        List<Result> results = new ArrayList<>();
        try (ExecutorService threads =
                Executors.newFixedThreadPool(TITLES_AT_ONCE, Thread.ofVirtual().factory())) {
            for (Future<Result> result : threads.invokeAll(jobs)) {
                results.add(resultOf(result));
            }
        }
        destination.awaitPlayers();
        return results;
    }

    /** Whether the origins are known to hold every segment of the edition under this id. It reads none of them. */
    public boolean isStored(Edition edition, int id) throws InterruptedIOException {
        try {
            Set<Long> stock = outage == null ? destination.stock(id) : Set.of();
            return edition.parts().stream().allMatch(part -> stock.contains(key(id, part)));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            outage = e;
            return false;
        }
    }

    private Result attempt(Edition edition, String name) throws InterruptedException {
        if (outage != null) {
            return new Result(name, null, false, outage);
        }
        try {
            Job job = new Job(edition, name);
            Title title = job.run();
            return new Result(name, title, job.unchanged, null);
        } catch (IOException e) {
            outage = e;
            return new Result(name, null, false, e);
        } catch (BadInput | UncheckedIOException e) {
            return new Result(name, null, false, e);
        }
    }

    /** One title's upload. */
    private final class Job {
        private final Edition edition;
        private final String name;
        private final AtomicLong counted = new AtomicLong();

        /** Null unless the media stay in place. */
        private final @Nullable SourceAccess access;

        private boolean unchanged;

        Job(Edition edition, String name) {
            this.edition = edition;
            this.name = name;
            this.access = inPlace ? edition.access() : null;
        }

        Title run() throws IOException, InterruptedException {
            if (inPlace && access == null) {
                throw new BadInput("only a package whose segments have HTTP URLs can be served in place");
            }
            Title current = destination.current(name);
            unchanged = current != null && isSameAs(current);
            if (current != null && unchanged) {
                return current;
            }
            int id = destination.begin(name, fingerprint(), inPlace);
            if (!send(id)) {
                id = destination.begin(name, "", inPlace);
                if (!send(id)) {
                    throw new BadInput("the origins hold other bytes under title id " + id + "; publish again");
                }
            }
            // A commit that fails may still have happened, so from here on nothing is discarded.
            Title title = new Title(id, name, edition.tracks(), false, 0, 0);
            destination.list(title);
            return title;
        }

        private boolean isSameAs(Title current) throws IOException, InterruptedException {
            if (current.live()
                    || !current.tracks().equals(edition.tracks())
                    || destination.isInPlace(current.id()) != inPlace) {
                return false;
            }
            Map<Long, byte[]> stored = stored(current.id());
            return missing(current.id(), stored).isEmpty()
                    && inParallel(edition.parts(), batch -> {
                        SequencedMap<Long, byte[]> segments = read(current.id(), batch);
                        boolean same = agree(segments, stored);
                        if (same) {
                            link(current.id(), batch, segments);
                        }
                        count(bytes(batch));
                        return same;
                    });
        }

        /** The index names every file with its size. Whether the bytes are the same too shows as they are read. */
        private String fingerprint() {
            Part index = edition.parts().stream()
                    .filter(part -> part.track() == TrackLayout.INDEX_TRACK)
                    .findFirst()
                    .orElseThrow();
            return Sha256.hex(index.content().get()).substring(0, FINGERPRINT_CHARS);
        }

        /** False if the id holds other bytes. What a failed line leaves is kept, for the next publish to resume. */
        private boolean send(int id) throws IOException, InterruptedException {
            try {
                Map<Long, byte[]> stored = stored(id);
                List<Part> parts = edition.parts();
                for (int pass = 0; !parts.isEmpty(); pass++) {
                    if (pass == MOST_PASSES) {
                        throw new IOException("the origins keep losing segments of '" + name + "'");
                    }
                    count(bytes(edition.parts()) - bytes(parts) - counted.get());
                    Map<Long, byte[]> before = stored;
                    if (!inParallel(parts, batch -> sendBatch(id, batch, before))) {
                        return false;
                    }
                    stored = stored(id);
                    parts = missing(id, stored);
                }
                return true;
            } catch (InterruptedIOException e) {
                Thread.interrupted();
                discard(destination, id, e);
                throw new InterruptedException();
            } catch (InterruptedException | BadInput e) {
                discard(destination, id, e);
                throw e;
            }
        }

        private boolean sendBatch(int id, List<Part> batch, Map<Long, byte[]> stored) throws IOException {
            SequencedMap<Long, byte[]> segments = read(id, batch);
            if (!agree(segments, stored)) {
                return false;
            }
            long size = bytes(batch);
            AtomicLong told = new AtomicLong();
            try {
                SequencedMap<Long, byte[]> copies = link(id, batch, segments);
                copies.keySet().removeIf(stored::containsKey);
                destination.upload(
                        copies,
                        arrived -> {
                            long reached = Math.clamp(arrived, told.get(), size);
                            count(reached - told.getAndSet(reached));
                        },
                        listener::onTrouble);
            } catch (BadInput refused) {
                if (agree(segments, stored(id))) {
                    throw refused;
                }
                return false;
            }
            count(size - told.get());
            return true;
        }

        /** Links those that stay in place, even if they were linked before, since URLs and tokens change. Returns the rest. */
        private SequencedMap<Long, byte[]> link(int id, List<Part> batch, SequencedMap<Long, byte[]> segments)
                throws IOException {
            Map<Long, Location> locations = new HashMap<>();
            for (Part part : batch) {
                if (access != null && part.location() != null) {
                    locations.put(key(id, part), part.location());
                }
            }
            SequencedMap<Long, byte[]> linked = new LinkedHashMap<>();
            SequencedMap<Long, byte[]> rest = new LinkedHashMap<>();
            segments.forEach((key, content) -> (locations.containsKey(key) ? linked : rest).put(key, content));
            if (access != null && !linked.isEmpty()) {
                destination.link(linked, locations, access, listener::onTrouble);
            }
            return rest;
        }

        private Map<Long, byte[]> stored(int id) throws IOException {
            return destination.hashes(id, listener::onTrouble);
        }

        private List<Part> missing(int id, Map<Long, byte[]> stored) {
            return edition.parts().stream()
                    .filter(part -> !stored.containsKey(key(id, part)))
                    .toList();
        }

        private void count(long bytes) {
            if (bytes != 0) {
                counted.addAndGet(bytes);
                listener.onProgress(sentBytes.addAndGet(bytes), totalBytes.get());
            }
        }
    }

    /** Stops at the first batch that fails or answers false. */
    private boolean inParallel(List<Part> parts, BatchJob job) throws IOException, InterruptedException {
        List<List<Part>> batches = batches(parts);
        try (ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor()) {
            try {
                ExecutorCompletionService<Boolean> done = new ExecutorCompletionService<>(threads);
                batches.forEach(batch -> {
                    var _ = done.submit(() -> withRoom(batch, job));
                });
                for (int left = batches.size(); left > 0; left--) {
                    if (!resultOf(done.take())) {
                        return false;
                    }
                }
                return true;
            } finally {
                threads.shutdownNow();
            }
        }
    }

    private boolean withRoom(List<Part> batch, BatchJob job) throws IOException, InterruptedException {
        int mib = Math.clamp(bytes(batch) >> 20, 2, MIB_IN_FLIGHT);
        room.acquire(mib);
        try {
            return job.run(batch);
        } finally {
            room.release(mib);
        }
    }

    private static <T> T resultOf(Future<T> task) throws IOException, InterruptedException {
        try {
            return task.get();
        } catch (ExecutionException e) {
            switch (e.getCause()) {
                case IOException cause -> throw cause;
                case RuntimeException cause -> throw cause;
                case null, default -> throw new IllegalStateException(e);
            }
        }
    }

    /** Whether none of the segments is stored with other bytes. */
    private static boolean agree(Map<Long, byte[]> segments, Map<Long, byte[]> stored) {
        return segments.entrySet().stream().allMatch(segment -> {
            byte[] hash = stored.get(segment.getKey());
            return hash == null || Arrays.equals(hash, Sha256.of(segment.getValue()));
        });
    }

    private static long bytes(List<Part> parts) {
        return parts.stream().mapToLong(Part::length).sum();
    }

    private static long key(int title, Part part) {
        return SegmentKey.of(title, part.track(), part.sequence());
    }

    static void discard(Destination destination, int title, Exception cause) {
        try {
            destination.discard(title);
        } catch (IOException also) {
            cause.addSuppressed(also);
        }
    }

    static SequencedMap<Long, byte[]> read(int title, List<Part> batch) {
        SequencedMap<Long, byte[]> segments = new LinkedHashMap<>();
        batch.forEach(part -> segments.put(key(title, part), part.content().get()));
        return segments;
    }

    static List<List<Part>> batches(List<Part> parts) {
        List<List<Part>> batches = new ArrayList<>();
        long bytes = 0;
        for (Part part : parts) {
            if (batches.isEmpty()
                    || bytes + part.length() > BATCH_BYTES
                    || batches.getLast().size() == BATCH_SEGMENTS) {
                batches.add(new ArrayList<>());
                bytes = 0;
            }
            batches.getLast().add(part);
            bytes += part.length();
        }
        return batches;
    }
}
