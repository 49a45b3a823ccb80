package hearthcast.box;

import hearthcast.box.receipts.FileReceiptStore;
import hearthcast.client.HomeHost;
import hearthcast.client.cluster.JoinFile;
import hearthcast.client.enrolment.Enrolment;
import hearthcast.common.io.SmallFile;
import hearthcast.common.process.Resources;
import hearthcast.core.Home;
import hearthcast.core.box.Offer;
import hearthcast.core.ledger.MemoryReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.daemon.DiskThreads;
import hearthcast.daemon.MirroredFile;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.transfer.Source;
import hearthcast.transport.media.Verifier;
import hearthcast.transport.net.Loop;
import hearthcast.transport.peer.Supply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The uploading half of a box: its cache, receipts and history on disk, and an offer that follows its limits. */
final class Lender implements Source {
    private static final Logger LOG = LoggerFactory.getLogger(Lender.class);
    private static final String RECEIPTS = "receipts";
    private static final String CACHE = "cache";
    private static final long REVIEW_EVERY_US = 1_000_000;

    private static final int REVIEWS_PER_USAGE_SAVE = 10;
    private static final int REVIEWS_PER_HISTORY_SAVE = 60;

    private final Loop loop;
    private final HomeHost host;
    private final Household household;
    private final boolean isCopy;
    private final Path historyFile;
    private final DiskCache cache;
    private final RetiredCopies retiredCopies;
    private final FileReceiptStore receipts;
    private final UptimeHistory history;
    private final Allowance allowance;
    private final HostClock clock = new HostClock();
    private final DiskThreads saver;

    /** Apart, since the allowance waits for its one task, which a full queue would drop. */
    private final DiskThreads usageSaver = new DiskThreads("box-usage", 1, 1);

    private final LongAdder uploadedBytes = new LongAdder();

    // The loop's own.
    private Offer advertised;
    private long reviews;

    /** @param isCopy whether another box may be lending under the same id, from the folder that this one was copied from */
    Lender(Resources resources, Loop loop, HomeHost host, JoinFile join, BoxSettings settings, boolean isCopy)
            throws IOException {
        Verifier verifier = host.directory().verifier();
        this.isCopy = isCopy;
        this.loop = loop;
        this.host = host;
        Path dataDir = settings.dataDir();
        household = settings.household();
        historyFile = dataDir.resolve("uptime");
        boolean hasLent = Files.exists(historyFile) || Files.exists(dataDir.resolve(RECEIPTS));
        history = readHistory(historyFile);
        saver = new DiskThreads("box-state", 1, 4);
        allowance = new Allowance(
                household,
                clock,
                host.directory()::serversCalendar,
                dataDir.resolve("usage"),
                hasLent,
                usageSaver::offer);
        cache = resources.add(new DiskCache(
                dataDir.resolve(CACHE),
                household.cacheBytes(),
                DiskCache.RELAY_BYTES,
                verifier,
                host::catalog,
                host.directory()::learn));
        retiredCopies = resources.add(new RetiredCopies(cache, verifier, dataDir.resolve("cache/retired-keys")));
        receipts = resources.add(FileReceiptStore.open(dataDir.resolve(RECEIPTS)));
        // A device's token gives it the id that it had before.
        receipts.setFormerIds(Enrolment.former(join, dataDir, id -> id != host.id() && receipts.mayHoldReceiptsOf(id)));
        resources.add(() -> {
            allowance.close();
            saveHistory(history.toBytes());
        });
        resources.add(saver);
        resources.add(usageSaver);
        advertised = offer();
    }

    /** A box with no slots only plays, unless it used to upload and may still have credit to claim or a cache to keep in bounds. */
    static boolean isNeeded(BoxSettings settings) {
        return settings.household().slots() > 0
                || Files.exists(settings.dataDir().resolve(RECEIPTS))
                || Files.exists(settings.dataDir().resolve(CACHE));
    }

    /** For a copy that becomes a box of its own. The keys that it copied then go, since no receipt needs them. */
    static void leaveReceiptsToOriginal(Path dataDir) throws IOException {
        Files.deleteIfExists(dataDir.resolve(RECEIPTS));
        for (Path aside : SmallFile.keptAside(dataDir.resolve(RECEIPTS))) {
            Files.delete(aside);
        }
    }

    /** Call once the core is running. */
    void start() {
        cache.onLost(segment -> loop.execute(() -> host.home().onLost(segment)));
        host.directory().onChange(cache::dropUnpublished);
        host.directory().onChange(() -> retiredCopies.onRetired(host.directory().retiredManifestKeys()));
        loop.run(() -> host.serve(new Supply(this, cache, allowance.metered(uploadedBytes::add))));
        loop.execute(this::review);
    }

    /** A copy leaves its receipts on its disk. Claiming them would tell the ledger that the original's open grants are over. */
    Home.Box box() {
        return new Home.Box(advertised, cache, history, isCopy ? new MemoryReceiptStore() : receipts);
    }

    DiskCache cache() {
        return cache;
    }

    Allowance allowance() {
        return allowance;
    }

    long uploadedBytes() {
        return uploadedBytes.sum();
    }

    int heldReceipts() {
        return receipts.load().size();
    }

    boolean cannotKeepReceipts() {
        return receipts.isFailing();
    }

    int slots() {
        return !isCopy && allowance.pause() == null && !receipts.isFailing() ? household.slots() : 0;
    }

    @Override
    public void measureQueue(LongConsumer queueUs) {
        host.home().measureQueue(queueUs);
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        return host.home().secret(presented);
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        return allowance.mayUpload() && !receipts.isFailing() ? host.home().open(ticket, first, end, cutOff) : null;
    }

    private Offer offer() {
        return new Offer(slots(), household.uploadBytesPerS(), cache.offerBytes());
    }

    private void review() {
        receipts.retry();
        Offer offer = offer();
        if (!offer.equals(advertised)) {
            LOG.info("now offering {} slots and {} bytes of cache", offer.slots(), offer.cacheBytes());
            advertised = offer;
            host.advertise(offer);
        }
        if (reviews % REVIEWS_PER_USAGE_SAVE == 0) {
            if (receipts.isFailing() || allowance.trouble() != null) {
                // Without slots the cache is not written to, so it would never learn that the disk is full.
                saver.offer(cache::giveWayIfFull);
            }
            if (cache.isInTrouble()) {
                saver.offer(cache::lookForRoom);
            }
            allowance.checkpoint();
            saver.offer(clock::review);
        }
        if (reviews++ % REVIEWS_PER_HISTORY_SAVE == 0) {
            byte[] bytes = history.toBytes();
            saver.offer(() -> saveHistory(bytes));
        }
        loop.after(REVIEW_EVERY_US, this::review);
    }

    /** Version 0.2.0 wrote the bare history, which checks its own length. */
    private static UptimeHistory readHistory(Path file) {
        byte[] stored = SmallFile.read(file).orElse(new byte[0]);
        return UptimeHistory.fromBytes(Objects.requireNonNullElse(MirroredFile.content(stored), stored));
    }

    private void saveHistory(byte[] bytes) {
        try {
            MirroredFile.write(historyFile, bytes);
        } catch (IOException e) {
            LOG.warn("cannot write {}: {}", historyFile, e.toString());
        }
    }
}
