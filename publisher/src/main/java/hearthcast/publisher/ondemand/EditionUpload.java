package hearthcast.publisher.ondemand;

import hearthcast.BadInput;
import hearthcast.client.cluster.Server;
import hearthcast.client.cluster.Sites;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.Sha256;
import hearthcast.common.process.Pause;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.origin.host.SourceLink;
import hearthcast.origin.source.SourceAccess;
import hearthcast.publisher.upload.Destination;
import hearthcast.publisher.upload.EditionPart;
import hearthcast.publisher.upload.FormerTops;
import hearthcast.publisher.upload.Stocktake;
import hearthcast.server.control.Predecessor;
import hearthcast.transport.media.Location;
import hearthcast.transport.media.Manifest;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Publishes on-demand editions: every segment first, then one commit that makes the whole title appear.
 *
 * <p>The origins' hashes say what is left to do. A title whose every hash matches is unchanged. Each origin is
 * judged apart, since none repairs a draft. Every upload has an id of its own, even one that resumes another.
 */
public final class EditionUpload {

    /** The batches in flight have at most so many MiB between them, and each counts for two at least. */
    private static final int MIB_IN_FLIGHT = 48;

    private static final int TITLES_AT_ONCE = 24;

    /** An origin may go down with segments that only it had taken. They are sent again, so many times at most. */
    private static final int MOST_PASSES = 4;

    /** An origin that still lacks some after so many tries, as when it is full, is given up. */
    private static final int MOST_SUPPLIES = 3;

    /** Between those tries, while a second copy depends on them. Together they outlast an origin's restart. */
    private static final Duration SUPPLY_AGAIN_AFTER = Duration.ofSeconds(3);

    private static final int FINGERPRINT_CHARS = 32;

    /** Hears from any thread. */
    public interface Listener {
        /** Bytes that the origins already had count as sent. */
        void onProgress(long sentBytes, long totalBytes);

        /** The upload is waiting, and will try again. */
        default void onTrouble(String why) {}

        /** The title is about to be committed, though this origin may not have all of it. */
        default void onLeftOut(String title, String origin, String why) {}

        /** Something that the operator should know of a title that has been listed. */
        default void onNotice(String notice) {}
    }

    /** What became of one title of many: either {@code title} or {@code failure} is set. */
    public record Result(
            String name,
            @Nullable Title title,
            boolean unchanged,
            @Nullable Exception failure) {}

    private interface BatchJob {
        /** False ends the pass. */
        boolean run(List<EditionPart> batch) throws IOException;
    }

    private final Destination destination;
    private final Listener listener;
    private final boolean inPlace;
    private final boolean oneCopy;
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
        this(destination, listener, inPlace, false);
    }

    /** With {@code oneCopy}, a title is confirmed even if only one origin or site takes it. */
    public EditionUpload(Destination destination, Listener listener, boolean inPlace, boolean oneCopy) {
        this.inPlace = inPlace;
        this.oneCopy = oneCopy;
        this.destination = destination;
        this.listener = listener;
    }

    public Title publish(Edition edition, String name) throws IOException, InterruptedException {
        return publish(edition, name, null);
    }

    /** Throws {@link hearthcast.publisher.upload.Superseded} if the name no longer leads to the edition that it replaces. */
    Title publish(Edition edition, String name, @Nullable Predecessor replaces)
            throws IOException, InterruptedException {
        totalBytes.addAndGet(bytes(edition.parts()));
        Title title = new Job(edition, name, replaces).run();
        destination.catalogue().awaitPlayers();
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
        destination.catalogue().awaitPlayers();
        return results;
    }

    /** Whether the origins are sure to keep every segment of the edition under this id. It reads none of them. */
    public boolean isStored(Edition edition, int id) throws InterruptedIOException {
        try {
            Set<Long> stock = outage == null && !destination.catalogue().isInDoubt(id)
                    ? (oneCopy
                            ? destination.store().stock(id)
                            : destination.store().safeStock(id))
                    : Set.of();
            return edition.parts().stream().allMatch(part -> stock.contains(EditionPart.key(id, part)));
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            outage = e;
            return false;
        }
    }

    /**
     * Adds to the stamp of an in-place title's files how its links stand at the origins, since other commands change those.
     * Null if either is unknown.
     */
    public @Nullable String withLinks(@Nullable String stamp, int id) throws InterruptedIOException {
        if (stamp == null || !inPlace) {
            return stamp;
        }
        try {
            return outage == null ? stamp + " " + destination.store().linksVersion(id) : null;
        } catch (InterruptedIOException e) {
            throw e;
        } catch (IOException e) {
            outage = e;
            return null;
        }
    }

    private Result attempt(Edition edition, String name) throws InterruptedException {
        if (outage != null) {
            return new Result(name, null, false, outage);
        }
        try {
            Job job = new Job(edition, name, null);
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

        /** Null for whichever edition has the name. */
        private final @Nullable Predecessor replaces;

        private final AtomicLong counted = new AtomicLong();

        /** Null unless the media stay in place. */
        private final @Nullable SourceAccess access;

        /** The one hash that each key may have, from whatever has been read or found on any origin. */
        private final Map<Long, byte[]> hashes = new ConcurrentHashMap<>();

        /** Where each link that it has signed leads. */
        private final Map<Long, Location> places = new ConcurrentHashMap<>();

        /** Whether those replace a listed edition's, which have the same hashes. */
        private boolean relinks;

        private boolean unchanged;

        /** Whether enough origins hold the edition that is listed. */
        private boolean wasSafe;

        /** The origins on which it last counted copies. */
        private List<Server> holders = List.of();

        Job(Edition edition, String name, @Nullable Predecessor replaces) {
            this.replaces = replaces;
            this.edition = edition;
            this.name = name;
            this.access = inPlace ? edition.access() : null;
        }

        Title run() throws IOException, InterruptedException {
            if (inPlace && access == null) {
                throw new BadInput("only a package whose segments have HTTP URLs can be served in place");
            }
            Title current = destination.catalogue().current(name);
            unchanged = current != null && isSameAs(current);
            if (current != null && unchanged) {
                if (!wasSafe && !sendToEach(current.id())) {
                    throw new IOException("the origins disagree about '" + name + "'; publish it again");
                }
                return current;
            }
            int id = destination.catalogue().begin(name, fingerprint(), inPlace);
            Title title = destination
                    .catalogue()
                    .settleParity(new Title(id, name, edition.tracks(), false, 0, 0)
                            .withNonce(destination.catalogue().nonce(id)));
            // A commit that fails may still have happened, so nothing is discarded for that.
            do {
                send(id);
            } while (!destination.catalogue().listCounted(title, replaces, holders));
            if (current != null) {
                FormerTops.notice(destination.store(), current, edition.manifests())
                        .ifPresent(listener::onNotice);
            }
            return title;
        }

        private boolean isSameAs(Title current) throws IOException, InterruptedException {
            if (current.live()
                    || !edition.hasTracksOf(current)
                    || destination.catalogue().isInPlace(current.id()) != inPlace
                    || destination.catalogue().isInDoubt(current.id())) {
                return false;
            }
            int id = current.id();
            Stocktake stock = takeStock(id);
            wasSafe = isSafe(id, stock);
            long indexKey = SegmentKey.of(id, TrackLayout.INDEX_TRACK, 0);
            byte[] index = destination.store().read(indexKey);
            boolean keepsIndex = edition.isStatedBy(current, index);
            Queue<List<SourceLink>> links = new ConcurrentLinkedQueue<>();
            boolean isSame = agree(stock)
                    && lacking(id, stock::anyHolds).isEmpty()
                    && inParallel(edition.parts(), batch -> {
                        SequencedMap<Long, byte[]> segments = EditionPart.read(id, batch);
                        segments.computeIfPresent(indexKey, (_, own) -> keepsIndex ? index : own);
                        count(bytes(batch));
                        return agree(segments) && links.add(takeLinks(id, batch, segments));
                    });
            // People are playing this edition, so nothing changes until the new place is known to have all of it.
            links.removeIf(List::isEmpty);
            while (isSame && access != null && !links.isEmpty()) {
                List<SourceLink> some = links.remove();
                destination.store().link(id, some, access, !links.isEmpty(), listener::onTrouble);
            }
            if (isSame && access != null) {
                relinks = true;
                Stocktake linked = takeStock(id);
                wasSafe = isSafe(id, linked);
                if (oneCopy && !lacking(id, linked::enoughHold).isEmpty()) {
                    destination.catalogue().requireLinks(id);
                }
            }
            return isSame;
        }

        /** The index names every file with its size. Whether the bytes are the same too shows as they are read. */
        private String fingerprint() {
            EditionPart index = edition.parts().stream()
                    .filter(part -> part.track() == TrackLayout.INDEX_TRACK)
                    .findFirst()
                    .orElseThrow();
            return Sha256.hex(index.content().get()).substring(0, FINGERPRINT_CHARS);
        }

        /** What a failed line leaves is kept, for the next publish to resume. */
        private void send(int id) throws IOException, InterruptedException {
            try {
                if (!sendToEach(id)) {
                    throw changed();
                }
            } catch (InterruptedIOException e) {
                Thread.interrupted();
                destination.catalogue().discard(id, e);
                throw new InterruptedException();
            } catch (InterruptedException | BadInput e) {
                destination.catalogue().discard(id, e);
                throw e;
            }
        }

        /** False if a segment turns out to have two contents. */
        private boolean sendToEach(int id) throws IOException, InterruptedException {
            Map<String, String> failures = new ConcurrentHashMap<>();
            for (int passes = 0, supplies = 0; ; ) {
                Stocktake stock = takeStock(id);
                if (!agree(stock)) {
                    return false;
                }
                List<EditionPart> parts = lacking(id, stock::anyHolds);
                if (!parts.isEmpty()) {
                    if (passes++ == MOST_PASSES) {
                        throw new IOException("the origins keep losing segments of '" + name + "'");
                    }
                    count(bytes(edition.parts()) - bytes(parts) - counted.get());
                    if (!inParallel(parts, batch -> sendBatch(id, batch))) {
                        return false;
                    }
                    continue;
                }
                Map<String, List<EditionPart>> behind = new TreeMap<>();
                stock.hashes().forEach((origin, held) -> behind.put(origin, lacking(id, held::containsKey)));
                behind.values().removeIf(List::isEmpty);
                Map<String, String> leftOut = new TreeMap<>();
                stock.silent().forEach(origin -> leftOut.put(origin, "it does not answer"));
                behind.keySet()
                        .forEach(origin ->
                                leftOut.put(origin, failures.getOrDefault(origin, "it keeps losing segments")));
                boolean isShort = !isSafe(id, stock);
                if (!isShort && (behind.isEmpty() || supplies == MOST_SUPPLIES)) {
                    holders = stock.origins().stream()
                            .filter(origin -> stock.hashes().containsKey(origin.name()))
                            .toList();
                    leftOut.forEach((origin, why) -> listener.onLeftOut(name, origin, why));
                    return true;
                }
                if (supplies++ == MOST_SUPPLIES) {
                    throw new IOException(noSecondCopy(stock, leftOut) + ". Mend that and publish again,"
                            + " which sends only what is missing, or accept a single copy with --one-copy.");
                }
                boolean isSupplied = false;
                for (Map.Entry<String, List<EditionPart>> origin : behind.entrySet()) {
                    isSupplied |= inParallel(
                            origin.getValue(), batch -> supply(id, batch, origin.getKey(), isShort, failures));
                }
                if (isShort && !isSupplied) {
                    leftOut.putAll(failures);
                    listener.onTrouble(noSecondCopy(stock, leftOut));
                    Pause.of(SUPPLY_AGAIN_AFTER);
                }
            }
        }

        private boolean isSafe(int id, Stocktake stock) {
            return lacking(id, oneCopy ? stock::anyHolds : stock::enoughHold).isEmpty();
        }

        private String noSecondCopy(Stocktake stock, Map<String, String> leftOut) {
            String where = Sites.count(stock.origins()) > 1 ? "in only one site" : "on only one origin";
            return leftOut.entrySet().stream()
                    .map(origin -> origin.getKey() + ": " + origin.getValue())
                    .collect(Collectors.joining("; ", "part of '" + name + "' is " + where + " (", ")"));
        }

        private boolean sendBatch(int id, List<EditionPart> batch) throws IOException {
            SequencedMap<Long, byte[]> segments = EditionPart.read(id, batch);
            if (!agree(segments)) {
                return false;
            }
            long size = bytes(batch);
            AtomicLong told = new AtomicLong();
            List<SourceLink> links = takeLinks(id, batch, segments);
            if (access != null && !links.isEmpty()) {
                destination.store().link(id, links, access, false, listener::onTrouble);
            }
            destination
                    .store()
                    .upload(
                            segments,
                            arrived -> {
                                long reached = Math.clamp(arrived, told.get(), size);
                                count(reached - told.getAndSet(reached));
                            },
                            listener::onTrouble);
            count(size - told.get());
            return true;
        }

        /** False if the origin fails, and then {@code failures} says why. */
        private boolean supply(
                int id, List<EditionPart> batch, String origin, boolean isNeeded, Map<String, String> failures)
                throws InterruptedIOException {
            SequencedMap<Long, byte[]> segments = EditionPart.read(id, batch);
            if (!agree(segments)) {
                throw changed();
            }
            List<SourceLink> links = takeLinks(id, batch, segments);
            try {
                destination
                        .store()
                        .supply(
                                origin,
                                id,
                                segments,
                                links,
                                Objects.requireNonNullElse(access, SourceAccess.NONE),
                                isNeeded);
                return true;
            } catch (InterruptedIOException e) {
                throw e;
            } catch (IOException | BadInput e) {
                failures.put(origin, String.valueOf(e.getMessage()));
                return false;
            }
        }

        /** Takes those that stay in place out of {@code segments}. */
        private List<SourceLink> takeLinks(int id, List<EditionPart> batch, Map<Long, byte[]> segments) {
            Map<Long, Location> locations = new HashMap<>();
            for (EditionPart part : batch) {
                if (access != null && part.location() != null) {
                    locations.put(EditionPart.key(id, part), part.location());
                }
            }
            places.putAll(locations);
            List<SourceLink> links =
                    locations.isEmpty() ? List.of() : destination.store().signLinks(segments, locations);
            segments.keySet().removeAll(locations.keySet());
            return links;
        }

        private BadInput changed() {
            return new BadInput("the files of '" + name + "' changed while they were being published");
        }

        private Stocktake takeStock(int id) throws IOException {
            Stocktake stock = destination
                    .store()
                    .hashes(
                            edition.parts().stream()
                                    .map(part -> EditionPart.key(id, part))
                                    .toList(),
                            listener::onTrouble);
            return access == null || !relinks
                    ? stock
                    : stock.narrowed(
                            places.keySet(), destination.store().linked(id, places, access, listener::onTrouble));
        }

        private List<EditionPart> lacking(int id, LongPredicate isHeld) {
            return edition.parts().stream()
                    .filter(part -> !isHeld.test(EditionPart.key(id, part)))
                    .toList();
        }

        private boolean agree(Stocktake stock) {
            return stock.hashes().values().stream()
                    .flatMap(held -> held.entrySet().stream())
                    .allMatch(one -> agrees(one.getKey(), one.getValue()));
        }

        private boolean agree(Map<Long, byte[]> segments) {
            return segments.entrySet().stream().allMatch(one -> agrees(one.getKey(), Sha256.of(one.getValue())));
        }

        private boolean agrees(long key, byte[] hash) {
            return Arrays.equals(
                    hashes.computeIfAbsent(key, _ -> hash), 0, Manifest.HASH_BYTES, hash, 0, Manifest.HASH_BYTES);
        }

        private void count(long bytes) {
            if (bytes != 0) {
                counted.addAndGet(bytes);
                listener.onProgress(sentBytes.addAndGet(bytes), totalBytes.get());
            }
        }
    }

    /** Stops at the first batch that fails or answers false. */
    private boolean inParallel(List<EditionPart> parts, BatchJob job) throws IOException, InterruptedException {
        List<List<EditionPart>> batches = EditionPart.batches(parts);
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

    private boolean withRoom(List<EditionPart> batch, BatchJob job) throws IOException, InterruptedException {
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

    private static long bytes(List<EditionPart> parts) {
        return parts.stream().mapToLong(EditionPart::length).sum();
    }
}
