package hearthcast.origin.host;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.SegmentFiles;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.ReadBuffers;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Segments that were read from the service's store, on a disk of a set size. The least recently used makes room before
 * a new one is written. Thread-safe.
 */
final class SourceCache {
    private static final int DISK_BLOCK_BYTES = 4_096;

    private final SegmentFiles files;
    private final long capacityBytes;

    /** Held while files are deleted, so that room is not used before it is free. Never taken under the cache's own lock. */
    private final Object deleting = new Object();

    /** The least recently used comes first. */
    private final SequencedMap<Long, Long> sizes = new LinkedHashMap<>();

    private final Set<Long> writing = new HashSet<>();
    private long usedBytes;

    SourceCache(Path folder, Verifier verifier, Supplier<List<byte[]>> keys, long capacityBytes) throws IOException {
        this.files = new SegmentFiles(folder, verifier, keys);
        this.capacityBytes = capacityBytes;
        files.takeStock((key, bytes) -> sizes.put(key, onDisk(bytes)));
        usedBytes = sizes.values().stream().mapToLong(Long::longValue).sum();
        delete(evict());
    }

    synchronized long usedBytes() {
        return usedBytes;
    }

    /** Null unless the segment is cached. It does not block; see {@link SegmentFiles#cursor}. */
    @Nullable
    Supplier<@Nullable Stretch> cursor(long key, int first, int end, ReadBuffers buffers) {
        return touch(key) ? files.cursor(key, first, end, buffers) : null;
    }

    @Nullable
    Segment read(long key) {
        return touch(key) ? files.read(key) : null;
    }

    /** Passes over a segment for which no room can be made. */
    void put(long key, Segment segment) throws IOException {
        long size = onDisk(SegmentCodec.bytes(segment));
        boolean stored = false;
        if (size > capacityBytes || !reserve(key, size)) {
            return;
        }
        try {
            synchronized (deleting) {
                delete(evict());
                if (usedBytes() > capacityBytes) {
                    return;
                }
            }
            files.write(key, segment);
            stored = true;
        } finally {
            settle(key, size, stored);
        }
    }

    void purge(IntPredicate titles) throws IOException {
        synchronized (deleting) {
            for (int title : files.titles()) {
                if (titles.test(title)) {
                    forget(title);
                    files.deleteTitle(title);
                }
            }
        }
    }

    private synchronized boolean touch(long key) {
        Long size = sizes.get(key);
        if (size != null) {
            sizes.putLast(key, size);
        }
        return size != null;
    }

    /** A key that is cached already is being mended, and its old file goes first. */
    private boolean reserve(long key, long size) throws IOException {
        synchronized (deleting) {
            synchronized (this) {
                if (writing.contains(key)) {
                    return false;
                }
                Long old = sizes.remove(key);
                usedBytes -= old == null ? 0 : old;
            }
            files.delete(key);
            synchronized (this) {
                usedBytes += size;
                return writing.add(key);
            }
        }
    }

    private synchronized void settle(long key, long size, boolean stored) {
        writing.remove(key);
        if (stored) {
            sizes.putLast(key, size);
        } else {
            usedBytes -= size;
        }
    }

    private synchronized List<Long> evict() {
        List<Long> evicted = new ArrayList<>();
        while (usedBytes > capacityBytes && !sizes.isEmpty()) {
            Map.Entry<Long, Long> oldest = sizes.pollFirstEntry();
            usedBytes -= oldest.getValue();
            evicted.add(oldest.getKey());
        }
        return evicted;
    }

    private synchronized void forget(int title) {
        sizes.entrySet().removeIf(entry -> {
            boolean gone = SegmentKey.title(entry.getKey()) == title;
            usedBytes -= gone ? entry.getValue() : 0;
            return gone;
        });
    }

    private void delete(List<Long> keys) throws IOException {
        for (long key : keys) {
            files.delete(key);
        }
    }

    private static long onDisk(long bytes) {
        return Math.ceilDiv(bytes, DISK_BLOCK_BYTES) * DISK_BLOCK_BYTES;
    }
}
