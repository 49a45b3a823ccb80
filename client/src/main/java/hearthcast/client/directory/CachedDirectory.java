package hearthcast.client.directory;

import hearthcast.client.admin.AdminClient;
import hearthcast.client.admin.Metrics;
import hearthcast.client.cluster.KeyKind;
import hearthcast.client.cluster.Trust;
import hearthcast.client.cluster.TrustStore;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Topology;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A node's own copy of the directory, in memory and on disk, which only ever moves forward. Any thread may read it. */
public abstract class CachedDirectory<L extends SignedDirectory> implements Directory, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(CachedDirectory.class);
    /** A fault that recurs must not have a whole fleet poll without pause. */
    private static final Duration REST_AFTER_FAULT = Duration.ofSeconds(1);

    private static final Duration COMPLAIN_EVERY = Duration.ofSeconds(10);

    /** One turn of a background loop. */
    protected interface Step {
        void run() throws InterruptedException;
    }

    protected final AdminClient client;
    protected final TrustStore trust;
    protected final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    final LateWrites writes = new LateWrites(CachedDirectory::nowMs);
    private final List<Runnable> listeners = new ArrayList<>();
    private final LongAdder rejected = new LongAdder();
    private volatile @Nullable L listing;
    private volatile @Nullable L applied;
    private volatile @Nullable L stored;
    private final long startedMs = nowMs();
    private final AtomicLong confirmedMs = new AtomicLong(startedMs - DirectoryOffer.MAX_UNCHECKED_MS);
    private volatile @Nullable String storeProblem;
    private volatile String lastFailure = "no answer yet";

    CachedDirectory(AdminClient client, TrustStore trust, Path dataDir, Function<Trust, @Nullable L> cached) {
        this.client = client;
        this.trust = trust.keepIn(dataDir, write -> writes.submit("rotations", write));
        listing = cached.apply(trust.now());
        applied = listing;
        stored = listing;
    }

    public L listing() {
        return Objects.requireNonNull(listing);
    }

    public TrustStore trust() {
        return trust;
    }

    @Override
    public Topology topology() {
        return listing().topology();
    }

    @Override
    public Catalog catalog() {
        return listing().catalog();
    }

    @Override
    public boolean isLatelyRevoked(long home) {
        return listing().isLatelyRevoked(home);
    }

    public @Nullable Title titleNamed(String name) {
        return listing().titleNamed(name);
    }

    /** Checks manifests against whichever keys are accepted at the time, and against the nonces in the catalogue. */
    public Verifier verifier() {
        return signatures().within(this::takesEditionOf);
    }

    /** An origin stores a title before it is listed, so a server refuses only what its catalogue contradicts. */
    protected boolean takesEditionOf(Manifest claim) {
        Title listed = catalog().title(SegmentKey.title(claim.segment()));
        return listed == null || listed.nonce().equals(claim.nonce());
    }

    private Verifier signatures() {
        Map<Trust.Numbered, Verifier> byKey = new ConcurrentHashMap<>();
        return (signed, segment) -> {
            for (Trust.Numbered key : trust.now().accepted(KeyKind.MANIFEST).reversed()) {
                Manifest manifest = byKey.computeIfAbsent(key, _ -> Verifier.of(key.bytes()))
                        .verify(signed, segment);
                if (manifest != null) {
                    return manifest;
                }
            }
            onUnknownSignature();
            return null;
        };
    }

    /** The keys that the {@link #verifier} accepts now. */
    public List<byte[]> manifestKeys() {
        return trust.now().accepted(KeyKind.MANIFEST).stream()
                .map(Trust.Numbered::bytes)
                .toList();
    }

    /** How many manifest keys the {@link #verifier} no longer accepts. */
    public int retiredManifestKeys() {
        return trust.now().retired(KeyKind.MANIFEST).size();
    }

    /** Runs the listener now and after every change, one call at a time. Updates wait for it. */
    public synchronized void onChange(Runnable listener) {
        listeners.add(listener);
        listener.run();
    }

    public void reportTo(Metrics metrics) {
        metrics.gauge("directory_version", "The version of the directory in use.", () -> (double) versionOf(applied));
        metrics.gauge(
                "directory_unchecked_seconds",
                "Time since control confirmed the directory, itself or through others.",
                () -> (double) Math.min(uncheckedMs(), nowMs() - startedMs) / 1e3);
        metrics.counter("directory_rejected", "Forged or altered directories refused.", rejected::sum);
    }

    @Override
    public void close() {
        threads.shutdownNow();
        writes.close();
        client.close();
        threads.close();
    }

    /** Called before the listeners, with each new version. */
    protected void onAdopted(L adopted) {}

    protected void onUnknownSignature() {}

    abstract void write(L next) throws IOException;

    protected final @Nullable L current() {
        return listing;
    }

    /** The newest version that is on disk and that every listener has seen. */
    public final long settledVersion() {
        return Math.min(versionOf(applied), versionOf(stored));
    }

    /** Why the disk has an older version than the one in use, if a write has failed or hangs. */
    protected final @Nullable String storeProblem() {
        return writes.isStuck() ? diskStall() : storeProblem;
    }

    /** For a health check: null unless a write hangs. */
    public final @Nullable String diskStall() {
        return writes.isStuck() ? "a write of the directory does not return" : null;
    }

    /** See {@link DirectoryOffer#uncheckedMs}. */
    protected final long uncheckedMs() {
        return nowMs() - confirmedMs.get();
    }

    final void onConfirmed(long atMs) {
        confirmedMs.accumulateAndGet(atMs, Math::max);
    }

    final void onFailure(IOException e) {
        if (e instanceof Rejected) {
            rejected.increment();
        }
        lastFailure = String.valueOf(e.getMessage());
    }

    protected final void repeat(Step step) {
        threads.execute(() -> {
            boolean hasThrown = false;
            while (!threads.isShutdown()) {
                try {
                    if (hasThrown) {
                        hasThrown = false;
                        Thread.sleep(REST_AFTER_FAULT);
                    }
                    step.run();
                } catch (InterruptedException closing) {
                    return;
                } catch (RuntimeException e) {
                    hasThrown = true;
                    if (!threads.isShutdown()) {
                        LOG.error("A directory update failed", e);
                    }
                }
            }
        });
    }

    protected final void awaitFirst(CountDownLatch ready, String what) throws InterruptedIOException {
        try {
            while (!ready.await(COMPLAIN_EVERY.toSeconds(), TimeUnit.SECONDS)) {
                LOG.warn("Waiting for {}; last failure: {}", what, lastFailure);
            }
            writes.await();
        } catch (InterruptedException e) {
            close();
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("stopped while waiting for " + what);
        }
    }

    static long nowMs() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    /** Call also when nothing has changed, so that a write which failed is tried again. */
    final synchronized void adopt(L next) {
        if (!next.equals(applied)) {
            listing = next;
            onAdopted(next);
            listeners.forEach(Runnable::run);
            applied = next;
        }
        if (!next.equals(stored)) {
            writes.submit("directory", () -> store(next));
        }
    }

    private static long versionOf(@Nullable SignedDirectory directory) {
        return directory == null ? 0 : directory.version();
    }

    private void store(L next) {
        try {
            if (!next.equals(stored)) {
                write(next);
                stored = next;
            }
            storeProblem = null;
        } catch (IOException e) {
            storeProblem = "cannot store the directory: " + e;
            LOG.warn("Cannot store the directory, and will try again: {}", e.toString());
        }
    }
}
