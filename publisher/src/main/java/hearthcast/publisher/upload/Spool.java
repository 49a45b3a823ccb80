package hearthcast.publisher.upload;

import hearthcast.client.directory.Listing;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.SegmentFiles;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The live segments that a publisher still answers for: in its heap, or in a folder, where they outlast it. Publishers may share
 * the folder, since a file goes only when nobody needs it. Thread-safe, and {@link #add} never waits for the disk.
 */
public final class Spool {
    private static final Logger LOG = LoggerFactory.getLogger(Spool.class);

    /** The encoder or a server may need the same disk. */
    private static final long LEFT_FREE_BYTES = 1L << 30;

    private final Path folder;
    private final long mostHeapBytes;

    /** Oldest first, which has each index after all that it lists. */
    private final SequencedSet<Long> keys = new LinkedHashSet<>();

    private final SequencedMap<Long, Segment> inHeap = new LinkedHashMap<>();
    private long heapBytes;
    private boolean hasOverflowed;
    private volatile String diskTrouble = "it is too slow";

    /** Null until it is needed, since the folder may be one that cannot be made. */
    private volatile @Nullable SegmentFiles files;

    public Spool(Path folder, long mostHeapBytes) {
        this.folder = folder;
        this.mostHeapBytes = mostHeapBytes;
    }

    public synchronized void add(Segment segment) {
        long key = SegmentCodec.key(segment);
        if (keys.add(key)) {
            inHeap.put(key, segment);
            heapBytes += SegmentCodec.bytes(segment);
        }
        while (heapBytes > mostHeapBytes) {
            long oldest = inHeap.firstEntry().getKey();
            release(oldest);
            keys.remove(oldest);
            if (!hasOverflowed) {
                hasOverflowed = true;
                LOG.warn(
                        "Only one origin takes the stream, and {} cannot keep its older segments: {}",
                        folder,
                        diskTrouble);
            }
        }
    }

    public synchronized List<Long> keys() {
        return List.copyOf(keys);
    }

    /** Null if it has been forgotten, or its file has gone. */
    public @Nullable Segment read(long key) {
        Segment segment = fromHeap(key);
        SegmentFiles disk = files;
        return segment != null || disk == null ? segment : disk.read(key);
    }

    /** Moves these to the disk, as far as that takes them. */
    public void save(List<Long> some) {
        try {
            for (long key : some) {
                Segment segment = fromHeap(key);
                if (segment != null) {
                    SegmentFiles disk = open();
                    if (folder.toFile().getUsableSpace() < LEFT_FREE_BYTES) {
                        throw new IOException("its disk is nearly full");
                    }
                    disk.write(key, segment);
                    if (!release(key)) {
                        disk.delete(key);
                    }
                }
            }
        } catch (IOException e) {
            diskTrouble = e.toString();
        }
    }

    public void forget(LongPredicate unneeded) {
        SegmentFiles disk = files;
        for (long key : drop(unneeded)) {
            try {
                if (disk != null) {
                    disk.delete(key);
                }
            } catch (IOException e) {
                LOG.warn("Cannot delete from {}: {}", folder, e.toString());
            }
        }
    }

    boolean hasFiles() throws IOException {
        for (int id : Files.isDirectory(folder) ? open().titles() : List.<Integer>of()) {
            if (!saved(id).isEmpty()) {
                return true;
            }
        }
        return false;
    }

    /** Takes on what earlier publishers of this name have left, and deletes what the origins would refuse. */
    void adopt(String name, Listing listing) throws IOException {
        SegmentFiles disk = open();
        List<Long> found = new ArrayList<>();
        for (int id : disk.titles()) {
            Title edition = listing.catalog().title(id);
            if (listing.isPurged(id)) {
                disk.deleteTitle(id);
            } else if (edition != null && edition.name().equals(name)) {
                for (long key : saved(id)) {
                    Manifest claim = disk.claim(key);
                    if (claim != null && !claim.nonce().equals(edition.nonce())) {
                        disk.delete(key);
                    } else {
                        found.add(key);
                    }
                }
            }
        }
        synchronized (this) {
            keys.addAll(found);
        }
    }

    /** With the indexes last. */
    private List<Long> saved(int edition) throws IOException {
        List<Long> saved = new ArrayList<>();
        for (int track : open().tracks(edition).reversed()) {
            open().sequences(edition, track).forEach(sequence -> saved.add(SegmentKey.of(edition, track, sequence)));
        }
        return saved;
    }

    /** Returns those of them that are on the disk. */
    private synchronized List<Long> drop(LongPredicate unneeded) {
        List<Long> saved = new ArrayList<>();
        for (long key : keys.stream().filter(unneeded::test).toList()) {
            keys.remove(key);
            if (!release(key)) {
                saved.add(key);
            }
        }
        hasOverflowed &= !keys.isEmpty();
        return saved;
    }

    private synchronized @Nullable Segment fromHeap(long key) {
        return inHeap.get(key);
    }

    /** Returns whether it was in the heap. */
    private synchronized boolean release(long key) {
        Segment segment = inHeap.remove(key);
        heapBytes -= segment == null ? 0 : SegmentCodec.bytes(segment);
        return segment != null;
    }

    /** It accepts any signature, since the origins judge that. */
    private SegmentFiles open() throws IOException {
        SegmentFiles disk = files;
        if (disk == null) {
            disk = new SegmentFiles(folder, (signed, _) -> Manifest.parse(signed));
            files = disk;
        }
        return disk;
    }
}
