package hearthcast.lab.rig;

import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.lab.world.WarmCaches;
import hearthcast.lab.world.World;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Signer;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.ForkJoinPool;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Consumer;
import org.agrona.collections.Hashing;
import org.jspecify.annotations.Nullable;

/**
 * The publisher of a scenario's titles, which no disk could hold. A segment's bytes follow from the seed and its key, and
 * its manifest is signed with the cluster's real key, so any process can produce what a disk would have returned.
 * Thread-safe.
 */
public final class SyntheticTitles {
    private static final int RECENT_BYTES = 32 << 20;
    private static final int RECENT_SEGMENTS = 1 << 10;
    private static final int RECENT_HASHES = 1 << 16;
    /** Making a larger segment would hold up a loop's timers, as reading it from a disk would. */
    private static final int INLINE_BYTES = 128 << 10;

    private record Keyed<T>(long key, T value) {}

    private final World world;
    private final Signer signer;

    /** Whether shelves may be cut. Other drills are spared the parity, which is made afresh for every upload. */
    private final boolean isCoded;

    private final AtomicReferenceArray<@Nullable Keyed<Segment>> segments;
    private final AtomicReferenceArray<@Nullable Keyed<byte[]>> hashes = new AtomicReferenceArray<>(RECENT_HASHES);

    public SyntheticTitles(World world, Signer signer) {
        this.world = world;
        this.signer = signer;
        isCoded = WarmCaches.areCut(world);
        int largest = world.programme().tracks().getFirst().segmentBytes();
        segments = new AtomicReferenceArray<>(Math.clamp(RECENT_BYTES / largest, 1, RECENT_SEGMENTS));
    }

    /**
     * Calls {@code done} at once or on another thread. The caller does the work when the pool is behind, since a queue
     * there would look like silent boxes and not show as late timers.
     */
    public void read(long key, Consumer<? super Segment> done) {
        ForkJoinPool pool = ForkJoinPool.commonPool();
        if (size(key) <= INLINE_BYTES || pool.getQueuedSubmissionCount() >= pool.getParallelism()) {
            done.accept(segment(key));
        } else {
            pool.execute(() -> done.accept(segment(key)));
        }
    }

    public Segment segment(long key) {
        Segment segment = recall(segments, key);
        if (segment == null) {
            Title title = isCoded ? world.programme().onDemand().title(SegmentKey.title(key)) : null;
            segment = signer.sign(key, title == null ? Nonce.NONE : title.nonce(), content(key), title != null);
            remember(segments, key, segment);
            if (title == null) {
                remember(
                        hashes,
                        key,
                        Objects.requireNonNull(Manifest.parse(segment.manifest()))
                                .hash());
            }
        }
        return segment;
    }

    /** The hash of the segment as published. */
    public byte[] hash(long key) {
        byte[] hash = recall(hashes, key);
        if (hash == null) {
            hash = Sha256.of(content(key));
            remember(hashes, key, hash);
        }
        return hash;
    }

    private int size(long key) {
        return world.programme().bytes(key);
    }

    private byte[] content(long key) {
        SplittableRandom random =
                new SplittableRandom(new SplittableRandom(world.scenario().seed()).nextLong() ^ key);
        ByteBuffer content = ByteBuffer.allocate(size(key));
        while (content.remaining() >= Long.BYTES) {
            content.putLong(random.nextLong());
        }
        while (content.hasRemaining()) {
            content.put((byte) random.nextInt());
        }
        return content.array();
    }

    private static <T> @Nullable T recall(AtomicReferenceArray<@Nullable Keyed<T>> recent, long key) {
        Keyed<T> entry = recent.get(slot(recent, key));
        return entry != null && entry.key() == key ? entry.value() : null;
    }

    private static <T> void remember(AtomicReferenceArray<@Nullable Keyed<T>> recent, long key, T value) {
        recent.set(slot(recent, key), new Keyed<>(key, value));
    }

    private static int slot(AtomicReferenceArray<?> recent, long key) {
        return Math.floorMod(Hashing.hash(key), recent.length());
    }
}
