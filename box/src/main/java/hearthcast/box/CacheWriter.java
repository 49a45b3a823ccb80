package hearthcast.box;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.DiskThreads;
import hearthcast.daemon.SegmentFiles;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Brings a cache's folder up to date on a thread of its own: deletions, then segments, then the lists of runs and shelves. Thread-safe.
 * Only closing blocks, and it calls back without holding its lock.
 */
final class CacheWriter implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CacheWriter.class);

    /** Background copies wait above this. Others are dropped above the next. */
    private static final int BUSY_BYTES = 1 << 20;

    private static final int MAX_UNWRITTEN_BYTES = BUSY_BYTES + Manifest.MAX_SEGMENT_BYTES + Manifest.BYTES;

    /** A shelf file of more than a block waits for this many times its size in segments, to spare the flash. */
    private static final int SEGMENT_BYTES_PER_SHELF_BYTE = 32;

    private static final int BLOCK_BYTES = 4096;

    /** A {@link ShelfFile}, and where to get its entries. */
    record Listing(Path file, Supplier<long[]> entries) {
        private void write() {
            try {
                ShelfFile.write(file, entries.get());
            } catch (IOException e) {
                LOG.warn("cannot write {}: {}", file, e.toString());
            }
        }
    }

    private final SegmentFiles files;
    private final Listing shelves;
    private final Listing runs;
    private final LongConsumer onFailure;

    /** One queued catch-up covers any number of changes. */
    private final DiskThreads thread = new DiskThreads("cache-write", 1, 1);

    private final Map<Long, Segment> unwritten = new HashMap<>();
    private final LongHashSet undeleted = new LongHashSet();
    private long unwrittenBytes;
    private long bytesSinceShelves;
    private long shelvesDueBytes = Long.MAX_VALUE;
    private boolean runsChanged;

    /** @param onFailure hears of each segment that the disk would not take */
    CacheWriter(SegmentFiles files, Listing shelves, Listing runs, LongConsumer onFailure) {
        this.files = files;
        this.runs = runs;
        this.shelves = shelves;
        this.onFailure = onFailure;
    }

    /** False if too much is waiting already. */
    synchronized boolean write(long key, Segment segment) {
        if (unwrittenBytes + SegmentCodec.bytes(segment) > MAX_UNWRITTEN_BYTES) {
            return false;
        }
        unwritten.put(key, segment);
        unwrittenBytes += SegmentCodec.bytes(segment);
        thread.offer(this::catchUp);
        return true;
    }

    synchronized void delete(long key) {
        forget(key);
        undeleted.add(key);
        thread.offer(this::catchUp);
    }

    synchronized void onShelvesChanged(int count) {
        shelvesDueBytes = SEGMENT_BYTES_PER_SHELF_BYTE * ((long) ShelfFile.bytes(count) - BLOCK_BYTES);
        thread.offer(this::catchUp);
    }

    synchronized void onRunsChanged() {
        runsChanged = true;
        thread.offer(this::catchUp);
    }

    synchronized @Nullable Segment waiting(long key) {
        return unwritten.get(key);
    }

    synchronized boolean isBusy() {
        return unwrittenBytes >= BUSY_BYTES;
    }

    @Override
    public void close() {
        onShelvesChanged(0);
        thread.close();
    }

    private void catchUp() {
        List<Long> deletions;
        Map<Long, Segment> writes;
        boolean runsDue;
        synchronized (this) {
            deletions = List.copyOf(undeleted);
            undeleted.clear();
            writes = Map.copyOf(unwritten);
            runsDue = runsChanged;
            runsChanged = false;
        }
        deletions.forEach(this::deleteFile);
        writes.forEach(this::writeFile);
        if (runsDue) {
            runs.write();
        }
        if (takeShelvesIfDue()) {
            shelves.write();
        }
    }

    private synchronized boolean takeShelvesIfDue() {
        if (bytesSinceShelves < shelvesDueBytes) {
            return false;
        }
        bytesSinceShelves = 0;
        shelvesDueBytes = Long.MAX_VALUE;
        return true;
    }

    private void deleteFile(long key) {
        try {
            files.delete(key);
        } catch (IOException e) {
            LOG.warn("cannot delete segment {}: {}", SegmentKey.format(key), e.toString());
        }
    }

    private void writeFile(long key, Segment segment) {
        try {
            files.write(key, segment);
            onWritten(key, SegmentCodec.bytes(segment));
        } catch (IOException e) {
            LOG.warn("cannot store segment {}: {}", SegmentKey.format(key), e.toString());
            onFailure.accept(key);
        }
    }

    private synchronized void onWritten(long key, int bytes) {
        bytesSinceShelves += bytes;
        // Removed and put again meanwhile: the next catch-up deletes the file, then writes it again.
        if (!undeleted.contains(key)) {
            forget(key);
        }
    }

    private void forget(long key) {
        Segment segment = unwritten.remove(key);
        unwrittenBytes -= segment == null ? 0 : SegmentCodec.bytes(segment);
    }
}
