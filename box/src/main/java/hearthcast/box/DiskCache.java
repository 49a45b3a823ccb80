package hearthcast.box;

import hearthcast.box.files.NoRoom;
import hearthcast.common.io.SmallFile;
import hearthcast.core.box.Cache;
import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Sliver;
import hearthcast.core.catalog.Title;
import hearthcast.daemon.DiskThreads;
import hearthcast.daemon.SegmentFiles;
import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.ReadBuffers;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.SegmentStore;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A box's segments: shelves and runs on disk, within a hard limit, and relayed parts in memory. Thread-safe, and only opening,
 * closing and giving way block.
 *
 * <p>What is in memory is the truth, and the disk follows it. Nothing on disk is trusted. Opening drops whatever a shelf or run
 * no longer has complete, except for {@link OldShelves}, and every read is checked against the signed manifest, so a failing disk costs the box its copy
 * and not its good name.
 */
final class DiskCache implements Cache, SegmentStore, AutoCloseable {
    private static final int MAX_QUEUED_READS = 256;

    /** Longer than a sleeping disk takes to spin up. */
    private static final Duration HANGS_AFTER = Duration.ofSeconds(10);

    /** The part of the heap that relayed parts may take. */
    static final long RELAY_BYTES = Runtime.getRuntime().maxMemory() / 8;

    /** More than all of a box's receipts take. */
    private static final long GIVEN_UP_BYTES = 4 << 20;

    /** Blocks to get the titles that are on the disk into the catalogue. What it then lacks is deleted. */
    interface Learner {
        void learn(Set<Integer> titles) throws IOException;
    }

    private final SegmentFiles files;
    private final Verifier verifier;
    private final Path probe;
    private final Supplier<Catalog> catalog;
    private final CacheRoom room;
    private final SavedShelves shelves;
    private final CacheWriter writer;
    private final ReadBuffers buffers = new ReadBuffers();
    private final RelayedParts relayed;
    private final DiskThreads readers = new DiskThreads("cache-read", 2, MAX_QUEUED_READS);

    /** The nonce of what is held of each title, on disk or relayed. */
    private final Map<Integer, Nonce> nonces = new HashMap<>();

    private long lostSegments;
    private LongConsumer onLost = _ -> {};

    DiskCache(Path folder, long limitBytes, Verifier verifier, Supplier<Catalog> catalog) throws IOException {
        this(folder, limitBytes, RELAY_BYTES, verifier, catalog, _ -> {});
    }

    DiskCache(
            Path folder,
            long limitBytes,
            long relayBytes,
            Verifier verifier,
            Supplier<Catalog> catalog,
            Learner learner)
            throws IOException {
        this.catalog = catalog;
        this.verifier = verifier;
        relayed = new RelayedParts(relayBytes);
        Path shelfFile = folder.resolve("shelves");
        Path runFile = folder.resolve("runs");
        files = new SegmentFiles(folder.resolve("segments"), verifier);
        probe = folder.toAbsolutePath().resolve("probe");
        room = new CacheRoom(limitBytes);
        shelves = new SavedShelves(ShelfFile.read(shelfFile), ShelfFile.read(runFile), catalog);
        writer = new CacheWriter(
                files,
                new CacheWriter.Listing(shelfFile, this::shelfEntries),
                new CacheWriter.Listing(runFile, this::runEntries),
                key -> onWriteFailed(key, freeBytes()));
        recover(learner, shelfFile, runFile);
    }

    /** The listener hears, on any thread, of each segment that the core put here and that is gone. */
    synchronized void onLost(LongConsumer listener) {
        onLost = listener;
    }

    /** The size to advertise. */
    synchronized long offerBytes() {
        return room.offerBytes();
    }

    synchronized boolean isInTrouble() {
        return room.isInTrouble();
    }

    @Nullable
    String trouble() {
        if (patienceLeft(HANGS_AFTER).isZero()) {
            return "the disk's reads hang";
        }
        return isInTrouble() ? "the disk would not take a segment" : null;
    }

    /** How long a new read is worth waiting for, given that the disk may have held up all reads for a while already. */
    Duration patienceLeft(Duration whole) {
        Duration left = whole.minus(readers.stall());
        return left.isNegative() ? Duration.ZERO : left;
    }

    /** Ends a full disk's trouble once others have made room. Blocks. */
    void lookForRoom() {
        long freeBytes = freeBytes();
        synchronized (this) {
            room.onFreeBytes(freeBytes);
        }
    }

    synchronized long usedBytes() {
        return room.usedBytes();
    }

    synchronized int segments() {
        return room.segments();
    }

    synchronized long lostSegments() {
        return lostSegments;
    }

    long relayedBytes() {
        return relayed.bytes();
    }

    synchronized boolean has(long segment) {
        return room.bytes(segment) >= 0;
    }

    @Override
    public synchronized Map<Integer, Integer> shelves() {
        return shelves.copy();
    }

    @Override
    public synchronized void saveShelf(int shelf, int cells) {
        shelves.set(shelf, cells).forEach(this::remove);
        writer.onShelvesChanged(shelves.count());
    }

    @Override
    public List<Long> runs() {
        return LongStream.of(runEntries()).boxed().toList();
    }

    @Override
    public synchronized void saveRun(long firstSegment, boolean kept) {
        if (shelves.setRun(firstSegment, kept)) {
            writer.onRunsChanged();
        }
    }

    @Override
    public synchronized void put(long segment, Segment content) {
        if (!admit(segment, content)) {
            return;
        }
        if (has(segment)) {
            shelves.old.claim(segment);
            return;
        }
        makeRoomFor(SegmentCodec.bytes(content));
        if (!room.fits(SegmentCodec.bytes(content))) {
            lose(segment);
            room.onFull();
        } else if (writer.write(segment, content)) {
            room.add(segment, SegmentCodec.bytes(content));
        } else {
            lose(segment);
        }
    }

    @Override
    public synchronized void remove(long segment) {
        if (!shelves.old.release(segment)) {
            delete(segment);
        }
    }

    @Override
    public synchronized boolean claimSpare(long segment) {
        return has(segment) && shelves.old.claim(segment);
    }

    @Override
    public synchronized void relay(long segment, int first, int end, Segment part) {
        if (admit(segment, part)) {
            relayed.add(segment, first, end, part).forEach(onLost::accept);
        }
    }

    @Override
    public void unrelay(long segment, int first) {
        relayed.remove(segment, first);
    }

    /** If the disk is full, frees some for a file that cannot be fetched again, and offers less so that it stays free. Blocks. */
    void giveWayIfFull() {
        if (isDiskFull()) {
            giveWay(freeBytes());
        }
    }

    /** A quota, or a lack of inodes, shows only in a write. One that fails for another reason is not helped by deleting. */
    private boolean isDiskFull() {
        try {
            Files.delete(Files.write(probe, new byte[1]));
        } catch (IOException e) {
            if (NoRoom.caused(e)) {
                return true;
            }
        }
        return Files.isWritable(probe.resolveSibling("")) && freeBytes() < GIVEN_UP_BYTES;
    }

    private long freeBytes() {
        return probe.resolveSibling("").toFile().getUsableSpace();
    }

    private synchronized void giveWay(long freeBytes) {
        long heldBytes = room.usedBytes();
        long keptBytes = heldBytes - GIVEN_UP_BYTES;
        while (room.usedBytes() > keptBytes && dropSpares()) {}
        for (long key : room.keys().toArray()) {
            if (room.usedBytes() > keptBytes) {
                lose(key);
            }
        }
        room.onDiskFull(freeBytes + heldBytes - room.usedBytes());
    }

    synchronized Set<Integer> titles() {
        return Set.copyOf(nonces.keySet());
    }

    synchronized long[] keys() {
        return room.keys().toArray();
    }

    /** Blocks, to read the segment's manifest. */
    void loseUnlessAccepted(long segment, Verifier verifier) {
        Segment waiting = writer.waiting(segment);
        try {
            byte[] signed = waiting != null ? waiting.manifest() : files.manifest(segment);
            if (signed != null && verifier.verify(signed, Sliver.segment(segment)) != null) {
                return;
            }
        } catch (IOException unreadable) {
            // That is no copy either.
        }
        synchronized (this) {
            if (has(segment)) {
                lose(segment);
            }
        }
    }

    /** Deletes the segments of editions that have left the catalogue, whatever the core thinks of them. */
    void dropUnpublished() {
        Map<Integer, Nonce> held;
        synchronized (this) {
            IntHashSet titles = relayed.titles();
            room.keys().mapToInt(SegmentKey::title).forEach(titles::add);
            nonces.keySet().retainAll(titles);
            held = Map.copyOf(nonces);
        }
        IntHashSet gone = new IntHashSet();
        Catalog current = catalog.get();
        held.forEach((id, nonce) -> {
            Title listed = current.title(id);
            if (listed == null) {
                gone.add(id);
            } else if (!listed.nonce().equals(nonce)) {
                loseOtherEdition(id, listed.nonce());
            }
        });
        if (!gone.isEmpty()) {
            synchronized (this) {
                deleteAll(room.keys().filter(key -> gone.contains(SegmentKey.title(key))));
            }
        }
    }

    @Override
    public void read(long segment, Consumer<@Nullable Segment> done) {
        Segment waiting = writer.waiting(segment);
        if (waiting != null || !has(segment)) {
            done.accept(waiting);
        } else {
            readers.<Segment>read(() -> loseIfNull(segment, files.read(segment)), done);
        }
    }

    @Override
    public Reader reader(long segment, int first, int end) {
        Stretch part = relayed.find(segment, first, end);
        if (part != null) {
            return (Consumer<@Nullable Stretch> done) -> done.accept(part);
        }
        long key = end <= Chunks.COUNT && has(segment) ? segment : Sliver.keyOfRange(segment, first, end);
        Segment waiting = writer.waiting(key);
        if (!has(key) || end > Sliver.endPiece(key)) {
            return (Consumer<@Nullable Stretch> done) -> done.accept(null);
        } else if (waiting != null) {
            return (Consumer<@Nullable Stretch> done) ->
                    done.accept(Stretch.ofPart(waiting, Sliver.firstPiece(key), first, end));
        }
        Supplier<@Nullable Stretch> cursor = files.cursor(key, first, end, buffers);
        return new Reader() {
            @Override
            public void next(Consumer<@Nullable Stretch> done) {
                readers.<Stretch>read(() -> loseIfNull(key, cursor.get()), done);
            }

            @Override
            public void release(Stretch stretch) {
                buffers.giveBack(stretch.bytes());
            }
        };
    }

    @Override
    public boolean isBusy() {
        return writer.isBusy();
    }

    @Override
    public void close() {
        readers.close();
        writer.close();
    }

    private synchronized long[] shelfEntries() {
        return shelves.shelfEntries();
    }

    private synchronized long[] runEntries() {
        return shelves.runEntries();
    }

    private synchronized <T> @Nullable T loseIfNull(long key, @Nullable T read) {
        if (read == null && has(key) && writer.waiting(key) == null) {
            lose(key);
        }
        return read;
    }

    private synchronized void onWriteFailed(long key, long freeBytes) {
        lose(key);
        room.onDiskFull(freeBytes);
        dropSpares();
    }

    /** A title's id may have gone to another edition since the segment was verified, or since the others were stored. */
    private boolean admit(long segment, Segment content) {
        Manifest claim = Objects.requireNonNull(Manifest.parse(content.manifest()));
        if (!verifier.takesEditionOf(claim)) {
            onLost.accept(segment);
            return false;
        }
        loseOtherEdition(SegmentKey.title(segment), claim.nonce());
        return true;
    }

    /** The core takes its shelves and runs for the new edition's, so it hears of every segment that they would hold. */
    private synchronized void loseOtherEdition(int title, Nonce wanted) {
        Nonce held = nonces.put(title, wanted);
        if (held == null || held.equals(wanted)) {
            return;
        }
        relayed.removeTitle(title);
        deleteAll(room.keys().filter(key -> SegmentKey.title(key) == title));
        LongStream.of(shelves.segmentsOf(title)).forEach(this::lose);
    }

    /** One manifest of each title stands for all. Those that cannot be read are no copies. */
    private void learnNonces() {
        for (long key : room.keys().toArray()) {
            if (!nonces.containsKey(SegmentKey.title(key))) {
                Manifest claim = files.claim(key);
                if (claim == null) {
                    delete(key);
                } else {
                    nonces.put(SegmentKey.title(key), claim.nonce());
                }
            }
        }
    }

    private void lose(long key) {
        delete(key);
        lostSegments++;
        onLost.accept(key);
    }

    private void deleteAll(LongStream keys) {
        for (long key : keys.toArray()) {
            delete(key);
        }
    }

    private void delete(long key) {
        if (room.remove(key)) {
            writer.delete(key);
        }
    }

    /** Deletes the spares of one old shelf. Returns false if there is none. */
    private boolean dropSpares() {
        if (shelves.old.masks().isEmpty()) {
            return false;
        }
        deleteAll(room.keys().filter(shelves.old.dropOne()).filter(key -> !shelves.covers(key)));
        writer.onShelvesChanged(shelves.count());
        return true;
    }

    private void makeRoomFor(long bytes) {
        while (!room.fits(bytes) && dropSpares()) {}
    }

    private synchronized void recover(Learner learner, Path shelfFile, Path runFile) throws IOException {
        files.takeStock(room::add);
        deleteAll(room.keys().filter(key -> room.bytes(key) < Manifest.BYTES));
        learnNonces();
        learner.learn(titles());
        // A list that could not be read may have had any segment, so those that are here take its place.
        boolean mayListAny = !SmallFile.keptAside(shelfFile).isEmpty();
        shelves.listShelvesOf(room.keys().filter(key -> mayListAny || shelves.old.covers(key)));
        shelves.keepComplete(this::has);
        if (!SmallFile.keptAside(runFile).isEmpty()) {
            shelves.listRunsOf(room.keys().filter(key -> !shelves.covers(key)));
            shelves.keepComplete(this::has);
            writer.onRunsChanged();
        }
        deleteAll(room.keys().filter(key -> !shelves.covers(key) && !shelves.old.covers(key)));
        shelves.old.keepThoseOf(room.keys().filter(key -> !shelves.covers(key)));
        makeRoomFor(0);
        for (long first : runs()) {
            if (!room.fits(0)) {
                saveRun(first, false);
                deleteAll(Reel.run(catalog.get(), first).filter(key -> !shelves.covers(key)));
            }
        }
        Iterator<Integer> highestFirst = shelves.copy().descendingKeySet().iterator();
        while (!room.fits(0) && highestFirst.hasNext()) {
            saveShelf(highestFirst.next(), 0);
        }
        writer.onShelvesChanged(shelves.count());
        SmallFile.discardAside(shelfFile);
        SmallFile.discardAside(runFile);
    }
}
