package hearthcast.lab.rig;

import hearthcast.common.io.Sha256;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.lab.world.WarmCaches;
import hearthcast.lab.world.World;
import hearthcast.protocol.Scatter;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Signer;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.net.Loop;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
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
    private static final int RECENT_MANIFESTS = 1 << 14;
    private static final int RECENT_HASHES = 1 << 16;
    /** Making a larger segment would hold up a loop's timers, as reading it from a disk would. */
    private static final int INLINE_BYTES = 128 << 10;

    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

    private record Keyed<T>(long key, T value) {}

    private final World world;
    private final Signer signer;

    /** Whether shelves may be cut. Other drills are spared the parity, which is made afresh for every upload. */
    private final boolean isCoded;

    /** A viewer asks several boxes at once, so a manifest is listed before it is ready. */
    private final AtomicReferenceArray<@Nullable Keyed<CompletableFuture<byte[]>>> manifests =
            new AtomicReferenceArray<>(RECENT_MANIFESTS);

    private final AtomicReferenceArray<@Nullable Keyed<byte[]>> hashes = new AtomicReferenceArray<>(RECENT_HASHES);

    public SyntheticTitles(World world, Signer signer) {
        this.world = world;
        this.signer = signer;
        isCoded = WarmCaches.areCut(world);
    }

    /** Makes only the bytes of these pieces, as a box reads only those. Calls {@code done} at once or on another thread. */
    public void read(long key, int first, int end, Consumer<? super Stretch> done) {
        manifest(key, maker(key))
                .thenAcceptAsync(manifest -> done.accept(stretch(key, manifest, first, end)), maker(key))
                .exceptionally(problem -> {
                    Loop.halt(problem);
                    return null;
                });
    }

    public Segment segment(long key) {
        return new Segment(manifest(key, Runnable::run).join(), content(key));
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

    /** The caller does the work when the pool is behind, since a queue there would look like silent boxes and not show as late timers. */
    private Executor maker(long key) {
        ForkJoinPool pool = ForkJoinPool.commonPool();
        return size(key) <= INLINE_BYTES || pool.getQueuedSubmissionCount() >= pool.getParallelism()
                ? Runnable::run
                : pool;
    }

    private CompletableFuture<byte[]> manifest(long key, Executor maker) {
        CompletableFuture<byte[]> manifest = recall(manifests, key);
        if (manifest == null) {
            manifest = new CompletableFuture<>();
            remember(manifests, key, manifest);
            return manifest.completeAsync(() -> sign(key), maker);
        }
        return manifest;
    }

    private byte[] sign(long key) {
        Title title = isCoded ? world.programme().onDemand().title(SegmentKey.title(key)) : null;
        byte[] signed = signer.sign(key, title == null ? Nonce.NONE : title.nonce(), content(key), title != null)
                .manifest();
        if (title == null) {
            remember(hashes, key, Objects.requireNonNull(Manifest.parse(signed)).hash());
        }
        return signed;
    }

    private Stretch stretch(long key, byte[] manifest, int first, int end) {
        if (first >= Chunks.COUNT) {
            return Stretch.of(new Segment(manifest, content(key)), first, end);
        }
        int size = size(key);
        int from = Chunks.offset(size, first);
        int length = Chunks.offset(size, end) - from;
        int lead = from % Long.BYTES;
        return new Stretch(manifest, size, end, bytes(key, from / Long.BYTES, lead + length), lead, length);
    }

    private int size(long key) {
        return world.programme().bytes(key);
    }

    private byte[] content(long key) {
        return bytes(key, 0, size(key));
    }

    /** Each word of eight bytes follows from its place alone. */
    private byte[] bytes(long key, int firstWord, int length) {
        long start = Scatter.mix(Scatter.mix(world.scenario().seed()) ^ key) + firstWord;
        byte[] bytes = new byte[length];
        int words = length / Long.BYTES;
        for (int word = 0; word < words; word++) {
            WORDS.set(bytes, word * Long.BYTES, Scatter.mix(start + word));
        }
        for (int at = words * Long.BYTES; at < length; at++) {
            bytes[at] = (byte) (Scatter.mix(start + words) >>> (at % Long.BYTES * Byte.SIZE));
        }
        return bytes;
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
