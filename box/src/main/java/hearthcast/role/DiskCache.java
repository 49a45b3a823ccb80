package hearthcast.role;

import hearthcast.core.box.Cache;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.transfer.Segment;
import hearthcast.media.Manifest;
import hearthcast.media.SegmentCodec;
import hearthcast.media.SegmentStore;
import hearthcast.media.Stretch;
import hearthcast.media.Verifier;
import hearthcast.net.Loop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A box's segments on disk, within a hard limit. Thread-safe, and only opening and closing block.
 *
 * <p>An index in memory is the truth, and one thread brings the disk up to it: deletions, then segments, then the shelf
 * file. Nothing on disk is trusted. Opening drops every title of a shelf that has a file missing, and every read is
 * checked against the signed manifest, so a failing disk costs the box its copy and not its good name.
 */
final class DiskCache implements Cache, SegmentStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(DiskCache.class);

    /** The core plans with mean segment sizes, so it is told of less room than there is. */
    private static final double OFFERED_SHARE = 0.9;

    /** How long the offer stays lowered after the disk would not take a segment. */
    private static final long TROUBLE_US = 600_000_000;

    /** Background copies wait above this. Live segments cannot, and are dropped above the next. */
    private static final int BUSY_BYTES = 1 << 20;

    private static final int MAX_UNWRITTEN_BYTES = BUSY_BYTES + Manifest.MAX_SEGMENT_BYTES + Manifest.BYTES;
    private static final int MAX_QUEUED_READS = 256;

    private final SegmentFiles files;
    private final Path shelfFile;
    private final long limitBytes;
    private final DiskThreads readers = new DiskThreads("cache-read", 2, MAX_QUEUED_READS);

    /** One queued catch-up covers any number of changes. */
    private final DiskThreads writer = new DiskThreads("cache-write", 1, 1);

    private final SegmentSizes sizes = new SegmentSizes();
    private final NavigableMap<Integer, Integer> shelves;
    private final Map<Long, Segment> unwritten = new HashMap<>();
    private final LongHashSet undeleted = new LongHashSet();
    private boolean shelvesChanged;
    private long usedBytes;
    private long unwrittenBytes;
    private long lostSegments;
    private long roomInTroubleBytes;
    private long troubleUntilUs;
    private LongConsumer onLost = _ -> {};

    DiskCache(Path folder, long limitBytes, Verifier verifier, Catalog catalog) throws IOException {
        this.files = new SegmentFiles(folder.resolve("segments"), verifier);
        this.shelfFile = folder.resolve("shelves");
        this.limitBytes = limitBytes;
        this.shelves = ShelfFile.read(shelfFile);
        recover(catalog);
    }

    /** The listener hears, on any thread, of each segment that the core put here and that is gone. */
    synchronized void onLost(LongConsumer listener) {
        onLost = listener;
    }

    /** The size to advertise. */
    synchronized long offerBytes() {
        return (long) (OFFERED_SHARE * (double) (isInTrouble() ? roomInTroubleBytes : limitBytes));
    }

    synchronized boolean isInTrouble() {
        return Loop.nowUs() < troubleUntilUs;
    }

    synchronized long usedBytes() {
        return usedBytes;
    }

    synchronized int segments() {
        return sizes.count();
    }

    synchronized long lostSegments() {
        return lostSegments;
    }

    synchronized boolean has(long segment) {
        return sizes.get(segment) != SegmentSizes.ABSENT;
    }

    @Override
    public synchronized Map<Integer, Integer> shelves() {
        return new TreeMap<>(shelves);
    }

    @Override
    public synchronized void saveShelf(int shelf, int titles) {
        int leaving = shelves.getOrDefault(shelf, 0) & ~titles;
        if (leaving != 0) {
            removeAll(sizes.keysOn(shelf).filter(key -> isIn(leaving, key)));
        }
        if (titles == 0) {
            shelves.remove(shelf);
        } else {
            shelves.put(shelf, titles);
        }
        shelvesChanged = true;
        catchUpSoon();
    }

    @Override
    public synchronized void put(long segment, Segment content) {
        if (has(segment)) {
            return;
        }
        int bytes = SegmentCodec.bytes(content);
        if (usedBytes + bytes > limitBytes) {
            noteTrouble();
            lose(segment);
        } else if (unwrittenBytes + bytes > MAX_UNWRITTEN_BYTES) {
            lose(segment);
        } else {
            sizes.add(segment, bytes);
            usedBytes += bytes;
            unwritten.put(segment, content);
            unwrittenBytes += bytes;
            catchUpSoon();
        }
    }

    @Override
    public synchronized void remove(long segment) {
        long bytes = sizes.remove(segment);
        if (bytes != SegmentSizes.ABSENT) {
            usedBytes -= bytes;
            written(segment);
            undeleted.add(segment);
            catchUpSoon();
        }
    }

    /** Deletes these titles' segments, whatever the core thinks of them. */
    synchronized void purge(IntPredicate titles) {
        removeAll(sizes.keys().filter(key -> titles.test(SegmentKey.title(key))));
    }

    @Override
    public void read(long segment, Consumer<@Nullable Segment> done) {
        Segment inMemory = inMemory(segment);
        if (inMemory != null || !has(segment)) {
            done.accept(inMemory);
        } else {
            readers.<Segment>read(() -> loseIfNull(segment, files.read(segment)), done);
        }
    }

    @Override
    public Reader reader(long segment, int first, int end) {
        if (inMemory(segment) != null || !has(segment)) {
            return SegmentStore.super.reader(segment, first, end);
        }
        Supplier<@Nullable Stretch> cursor = files.cursor(segment, first, end);
        return (Consumer<@Nullable Stretch> done) ->
                readers.<Stretch>read(() -> loseIfNull(segment, cursor.get()), done);
    }

    @Override
    public synchronized boolean isBusy() {
        return unwrittenBytes >= BUSY_BYTES;
    }

    @Override
    public void close() {
        readers.close();
        writer.close();
    }

    private synchronized @Nullable Segment inMemory(long key) {
        return unwritten.get(key);
    }

    private synchronized <T> @Nullable T loseIfNull(long key, @Nullable T read) {
        if (read == null && has(key) && !unwritten.containsKey(key)) {
            lose(key);
        }
        return read;
    }

    private void lose(long key) {
        remove(key);
        lostSegments++;
        onLost.accept(key);
    }

    private void noteTrouble() {
        roomInTroubleBytes = isInTrouble() ? (long) (OFFERED_SHARE * (double) roomInTroubleBytes) : usedBytes;
        troubleUntilUs = Loop.nowUs() + TROUBLE_US;
    }

    private void written(long key) {
        Segment segment = unwritten.remove(key);
        unwrittenBytes -= segment == null ? 0 : SegmentCodec.bytes(segment);
    }

    private void removeAll(LongStream keys) {
        for (long key : keys.toArray()) {
            remove(key);
        }
    }

    private boolean isShelved(long key) {
        return isIn(shelves.getOrDefault(Shelf.of(key), 0), key);
    }

    private static boolean isIn(int titles, long key) {
        return (titles & Shelf.titleBit(SegmentKey.title(key))) != 0;
    }

    private void catchUpSoon() {
        writer.offer(this::catchUp);
    }

    private void catchUp() {
        List<Long> deletions;
        Map<Long, Segment> writes;
        Map<Integer, Integer> changedShelves;
        synchronized (this) {
            deletions = List.copyOf(undeleted);
            undeleted.clear();
            writes = Map.copyOf(unwritten);
            changedShelves = shelvesChanged ? shelves() : null;
            shelvesChanged = false;
        }
        deletions.forEach(this::delete);
        writes.forEach(this::write);
        if (changedShelves != null) {
            try {
                ShelfFile.write(shelfFile, changedShelves);
            } catch (IOException e) {
                LOG.warn("cannot write {}: {}", shelfFile, e.toString());
            }
        }
    }

    private void delete(long key) {
        try {
            files.delete(key);
        } catch (IOException e) {
            LOG.warn("cannot delete segment {}: {}", SegmentKey.format(key), e.toString());
        }
    }

    private void write(long key, Segment segment) {
        try {
            files.write(key, segment);
            synchronized (this) {
                // Removed and put again meanwhile: the next catch-up deletes the file, then writes it again.
                if (!undeleted.contains(key)) {
                    written(key);
                }
            }
        } catch (IOException e) {
            LOG.warn("cannot store segment {}: {}", SegmentKey.format(key), e.toString());
            synchronized (this) {
                lose(key);
                noteTrouble();
            }
        }
    }

    private void recover(Catalog catalog) throws IOException {
        synchronized (this) {
            files.takeStock((key, bytes) -> {
                sizes.add(key, bytes);
                usedBytes += bytes;
            });
            shelves.replaceAll((shelf, titles) -> completeTitles(shelf, titles, catalog));
            shelves.values().removeIf(titles -> titles == 0);
            removeAll(sizes.keys().filter(key -> !isShelved(key)));
            while (usedBytes > limitBytes) {
                saveShelf(shelves.lastKey(), 0);
            }
            shelvesChanged = true;
            catchUpSoon();
        }
    }

    private int completeTitles(int shelf, int titles, Catalog catalog) {
        int complete = 0;
        for (int id = Shelf.firstTitle(shelf); id < Shelf.firstTitle(shelf) + Shelf.TITLES; id++) {
            Title title = catalog.title(id);
            if (title != null && (titles & Shelf.titleBit(id)) != 0) {
                LongStream.Builder keys = LongStream.builder();
                Shelf.forEachSegment(shelf, title, keys);
                complete |= keys.build().allMatch(key -> sizes.get(key) >= Manifest.BYTES) ? Shelf.titleBit(id) : 0;
            }
        }
        return complete;
    }
}
