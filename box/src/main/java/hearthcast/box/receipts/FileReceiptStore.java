package hearthcast.box.receipts;

import hearthcast.box.receipts.ReceiptJournal.Change;
import hearthcast.box.receipts.ReceiptJournal.Kind;
import hearthcast.common.io.DurableFiles;
import hearthcast.common.io.SmallFile;
import hearthcast.core.ledger.ReceiptStore;
import hearthcast.core.ledger.SingleProofs;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Receipt;
import hearthcast.transport.net.Loop;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A real box's receipts, in a journal that its own thread appends to, syncs, and rewrites when it is mostly history.
 * While the disk fails, receipts stay in memory and are still submitted; each later change or {@link #retry} tries the disk again.
 */
public final class FileReceiptStore implements ReceiptStore, AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(FileReceiptStore.class);

    /** Also bounds the changes that wait in memory: past it they are dropped in favour of a rewrite. */
    private static final int MAX_OBSOLETE_CHANGES = 4_096;

    private static final long STUCK_AFTER_US = 10_000_000;
    private static final long IDLE = Long.MAX_VALUE;

    private final Path file;
    private final LongSupplier clockUs;
    private final ExecutorService writer = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().name("receipts").daemon().factory());

    // Guarded by this.
    private final Set<Receipt> held;
    private final SingleProofs singles = new SingleProofs();
    private final List<Change> unwritten = new ArrayList<>();
    private long highestTerm;
    private int journalled;
    private boolean needsRewrite;
    private boolean flushQueued;
    private Consumer<Receipt> listener = _ -> {};

    /** Files that were once unreadable, and whose receipts are now held. The writer's own, once the store is open. */
    private final List<Path> recovered = new ArrayList<>();

    private boolean mayLackReceipts;
    private volatile List<Credentials> formerIds = List.of();
    private volatile boolean failing;
    private volatile long writingSinceUs = IDLE;

    private FileReceiptStore(Path file, ReceiptJournal.Contents contents, LongSupplier clockUs) {
        this.clockUs = clockUs;
        this.file = file;
        this.held = contents.held();
        contents.singles().forEach(singles::add);
        this.highestTerm = contents.highestTerm();
        this.needsRewrite = true; // so that nothing is appended to a torn tail
    }

    public static FileReceiptStore open(Path file) {
        return open(file, Loop::nowUs);
    }

    static FileReceiptStore open(Path file, LongSupplier clockUs) {
        ReceiptJournal.Contents contents =
                ReceiptJournal.replay(SmallFile.read(file).orElse(new byte[0]), file);
        if (contents.damaged() > 0) {
            LOG.warn("{} has {} damaged records; each may have been an unsent receipt", file, contents.damaged());
        }
        FileReceiptStore store = new FileReceiptStore(file, contents, clockUs);
        SmallFile.keptAside(file).forEach(store::recover);
        return store;
    }

    /** Some may have been settled since, but the ledger credits none twice. */
    private synchronized void recover(Path aside) {
        try {
            ReceiptJournal.Contents contents = ReceiptJournal.replay(Files.readAllBytes(aside), aside);
            held.addAll(contents.held());
            contents.singles().forEach(singles::add);
            highestTerm = Math.max(highestTerm, contents.highestTerm());
            recovered.add(aside);
        } catch (IOException e) {
            LOG.warn("cannot read {}, which may hold receipts; the next start tries again: {}", aside, e.toString());
            mayLackReceipts = true;
        }
    }

    /** Whether that id has receipts here, or may have some in a file that cannot be read yet. */
    public synchronized boolean mayHoldReceiptsOf(long box) {
        return mayLackReceipts || held.stream().anyMatch(receipt -> receipt.box() == box);
    }

    @Override
    public synchronized List<Receipt> load() {
        return List.copyOf(held);
    }

    @Override
    public synchronized long highestTerm() {
        return highestTerm;
    }

    @Override
    public List<Credentials> formerIds() {
        return formerIds;
    }

    /** Call before the core starts. */
    public void setFormerIds(List<Credentials> ids) {
        formerIds = List.copyOf(ids);
    }

    /** Whether the latest write failed or hangs, so that a restart would lose receipts. */
    public boolean isFailing() {
        return failing || writingSinceUs < clockUs.getAsLong() - STUCK_AFTER_US;
    }

    /** Writes again if the latest write failed. Does not wait. */
    public synchronized void retry() {
        if (failing) {
            queueFlush();
        }
    }

    @Override
    public synchronized void add(Receipt receipt) {
        highestTerm = Math.max(highestTerm, receipt.term());
        held.add(receipt);
        journal(new Change(receipt, Kind.HELD));
        listener.accept(receipt);
    }

    @Override
    public synchronized void watch(Consumer<Receipt> newListener) {
        listener = newListener;
    }

    @Override
    public synchronized boolean isWatchedBy(Consumer<Receipt> other) {
        return listener.equals(other);
    }

    @Override
    public synchronized void remove(List<Receipt> settled) {
        for (Receipt receipt : settled) {
            held.remove(receipt);
            journal(new Change(receipt, Kind.REMOVED));
        }
    }

    @Override
    public synchronized void addSingle(Receipt single) {
        if (!singles.isFull()) {
            singles.add(single);
            journal(new Change(single, Kind.SINGLE));
        }
    }

    @Override
    public synchronized List<Receipt> takeSingles(Receipt total) {
        return singles.take(total);
    }

    @Override
    public synchronized boolean mayLackReceipts() {
        return mayLackReceipts;
    }

    /** Waits until the changes so far are on disk. */
    @Override
    public void close() {
        synchronized (this) {
            queueFlush();
            writer.shutdown();
        }
        writer.close();
    }

    private void journal(Change change) {
        needsRewrite |= ++journalled > held.size() + singles.size() + MAX_OBSOLETE_CHANGES;
        if (!needsRewrite) {
            unwritten.add(change);
        }
        queueFlush();
    }

    private void queueFlush() {
        if (!flushQueued && !writer.isShutdown()) {
            flushQueued = true;
            writer.execute(this::flush);
        }
    }

    private static void discard(Path aside) {
        try {
            Files.deleteIfExists(aside);
        } catch (IOException e) {
            LOG.warn("cannot delete {}: {}", aside, e.toString());
        }
    }

    private void flush() {
        boolean rewrite;
        byte[] bytes;
        synchronized (this) {
            rewrite = needsRewrite;
            bytes = rewrite ? ReceiptJournal.whole(held, singles.all(), highestTerm) : ReceiptJournal.tail(unwritten);
            journalled = rewrite ? held.size() + singles.size() : journalled;
            unwritten.clear();
            needsRewrite = false;
            flushQueued = false;
        }
        writingSinceUs = clockUs.getAsLong();
        try {
            if (rewrite) {
                DurableFiles.write(file, bytes);
            } else {
                DurableFiles.append(file, bytes);
            }
            failing = false;
            recovered.forEach(FileReceiptStore::discard);
            recovered.clear();
        } catch (IOException e) {
            if (!failing) {
                LOG.warn("cannot write {}, so the box lends nothing until it can: {}", file, e.toString());
            }
            synchronized (this) {
                failing = true;
                needsRewrite = true;
            }
        } finally {
            writingSinceUs = IDLE;
        }
    }
}
