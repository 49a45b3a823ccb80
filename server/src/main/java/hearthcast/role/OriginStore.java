package hearthcast.role;

import hearthcast.BadInput;
import hearthcast.cluster.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.transfer.Segment;
import hearthcast.media.SegmentCodec;
import hearthcast.media.SegmentStore;
import hearthcast.media.Stretch;
import hearthcast.media.Verifier;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The published segments, on the origin's disk. Thread-safe; everything but reading blocks.
 *
 * <p>A key is written once. Boxes may already hold its bytes, and two editions under one key would make honest boxes
 * look corrupt to a viewer that mixes them. That outlasts a purge, since a box that missed it still has the old bytes.
 */
final class OriginStore implements SegmentStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(OriginStore.class);
    private static final int READERS = 8;
    private static final int MAX_QUEUED_READS = 8_192;
    private static final int LOCKS = 61;

    /** A draft that is younger than this is left for the next start, since file times are coarse. */
    private static final Duration RECENT = Duration.ofMinutes(1);

    private final SegmentFiles files;

    /** An empty file for each title that was purged. */
    private final Path tombstones;

    private final Verifier verifier;
    private final Thread sweeper;
    private final LongAdder failedReads = new LongAdder();
    private final DiskThreads readers = new DiskThreads("origin-disk", READERS, MAX_QUEUED_READS);
    private final List<Object> locks = Stream.generate(Object::new).limit(LOCKS).toList();

    OriginStore(Path folder, Verifier verifier) throws IOException {
        this.files = new SegmentFiles(folder, verifier);
        this.tombstones = folder.resolve("purged");
        this.verifier = verifier;
        Instant abandonedBefore = Instant.now().minus(RECENT);
        sweeper = Thread.ofPlatform().daemon().name("origin-sweep").start(() -> sweep(abandonedBefore));
    }

    /** Stores all of them durably, or none if one is not the publisher's. Putting again mends a damaged file. */
    void put(List<Segment> segments) throws IOException {
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            if (!verifier.isGenuine(key, segment)) {
                throw new BadInput("segment " + SegmentKey.format(key) + " is not signed with this cluster's key");
            }
            if (Files.exists(tombstone(SegmentKey.title(key)))) {
                throw new BadInput(
                        "title id " + SegmentKey.title(key) + " has been purged; publish again for a new id");
            }
        }
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            synchronized (locks.get(Math.floorMod(key, LOCKS))) {
                Segment stored = files.read(key);
                if (stored == null) {
                    files.write(key, segment);
                } else if (!Arrays.equals(stored.manifest(), segment.manifest())) {
                    throw new BadInput("segment " + SegmentKey.format(key) + " is already published with other bytes");
                }
            }
        }
    }

    @Override
    public void read(long segment, Consumer<@Nullable Segment> done) {
        readers.<Segment>read(() -> counted(files.read(segment)), done);
    }

    @Override
    public Reader reader(long segment, int first, int end) {
        Supplier<@Nullable Stretch> cursor = files.cursor(segment, first, end);
        return (Consumer<@Nullable Stretch> done) -> readers.<Stretch>read(() -> counted(cursor.get()), done);
    }

    /** How often a segment was missing or damaged. */
    long failedReads() {
        return failedReads.sum();
    }

    private <T> @Nullable T counted(@Nullable T read) {
        failedReads.add(read == null ? 1 : 0);
        return read;
    }

    /** The newest segment of each of the title's tracks. */
    List<Long> newest(int title) throws IOException {
        List<Long> newest = new ArrayList<>();
        for (int track : files.tracks(title)) {
            List<Integer> sequences = files.sequences(title, track);
            if (!sequences.isEmpty()) {
                newest.add(SegmentKey.of(title, track, sequences.getLast()));
            }
        }
        return newest;
    }

    void trim(int title, int track, int beforeSequence) throws IOException {
        for (int sequence : files.sequences(title, track)) {
            if (sequence < beforeSequence) {
                files.delete(SegmentKey.of(title, track, sequence));
            }
        }
    }

    void purge(IntPredicate titles) throws IOException {
        for (int title : files.titles()) {
            if (titles.test(title)) {
                // A full disk has no room for the tombstone until the segments have gone.
                files.emptyTitle(title);
                DurableFiles.write(tombstone(title));
                files.deleteTitle(title);
            }
        }
    }

    @Override
    public void close() {
        sweeper.interrupt();
        readers.close();
    }

    private Path tombstone(int title) {
        return tombstones.resolve(Integer.toString(title));
    }

    /** Deletes what crashes left half written. A large store takes minutes to list, so serving does not wait for it. */
    private void sweep(Instant before) {
        try {
            for (int title : files.titles()) {
                if (Thread.currentThread().isInterrupted()) {
                    return;
                }
                files.deleteDrafts(title, before);
            }
        } catch (IOException | DirectoryIteratorException e) {
            LOG.warn("cannot delete half-written segments: {}", e.toString());
        }
    }
}
