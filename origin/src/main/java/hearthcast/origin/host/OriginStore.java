package hearthcast.origin.host;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.Nonce;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.SegmentFiles;
import hearthcast.origin.source.SourceAccess;
import hearthcast.protocol.transfer.Segment;
import hearthcast.transport.media.Manifest;
import hearthcast.transport.media.ReadBuffers;
import hearthcast.transport.media.SegmentCodec;
import hearthcast.transport.media.Stretch;
import hearthcast.transport.media.Verifier;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The published segments, or links to them, on the origin's disk. Thread-safe; every call blocks.
 *
 * <p>A key is written once in an edition, since boxes may already hold its bytes. An id holds one edition, and is emptied
 * when the directory gives it to another.
 */
final class OriginStore implements AutoCloseable {
    /** How the refusal of other bytes under a used key ends. */
    static final String TAKEN = " is already published with other bytes";

    /** What the directory says of title ids. */
    interface Ids {
        boolean isPurged(int title);

        /** Null if it has neither a playable edition nor a draft with this id. */
        default @Nullable Nonce nonce(int title) {
            return null;
        }
    }

    private static final Logger LOG = LoggerFactory.getLogger(OriginStore.class);
    private static final int LOCKS = 509;

    /** A draft that is younger than this is left for the next start, since file times are coarse. */
    private static final Duration RECENT = Duration.ofMinutes(1);

    private final SegmentFiles files;

    /** The same files, whoever signed them. */
    private final SegmentFiles unverified;

    private final LinkFiles links;

    private final HeldEditions editions;

    /** The edition that was last written under each id, which spares the next write a look at the disk. */
    private final Map<Integer, Nonce> lastWritten = new ConcurrentHashMap<>();

    /** The ids that have been emptied since {@link #takeEmptied}. */
    private final Set<Integer> emptied = ConcurrentHashMap.newKeySet();

    /** An empty file for each title that was purged. Without a nonce, nothing could tell new bytes from a box's old ones. */
    private final Path tombstones;

    private final Path terms;
    private final DiskWatch disk = new DiskWatch(System::nanoTime);
    private final Verifier verifier;
    private final Ids ids;
    private final Thread sweeper;
    private final List<Object> locks = Stream.generate(Object::new).limit(LOCKS).toList();
    private final List<Object> titleLocks =
            Stream.generate(Object::new).limit(LOCKS).toList();

    /** Files that failed their check. They stay until they are replaced, since their other chunks may be the only ones. */
    private final DamageMarks damaged;

    /** Titles with signatures that are not accepted, as after a key's retirement. They count as missing. */
    private final Set<Integer> outdated = ConcurrentHashMap.newKeySet();

    /** By rendition, the sequence number below which a live track was trimmed, so that no repair undoes that. */
    private final Map<Integer, Integer> floors = new ConcurrentHashMap<>();

    OriginStore(Path folder, Verifier verifier, Supplier<List<byte[]>> keys, Ids ids) throws IOException {
        this.files = new SegmentFiles(folder, verifier, keys);
        this.unverified = new SegmentFiles(folder, (signed, _) -> Manifest.parse(signed));
        this.links = new LinkFiles(folder);
        this.tombstones = folder.resolve("purged");
        this.damaged = new DamageMarks(folder.resolve("damaged"));
        this.terms = folder.resolve("terms");
        this.verifier = verifier;
        this.ids = ids;
        this.editions = new HeldEditions(files, links, verifier);
        Instant abandonedBefore = Instant.now().minus(RECENT);
        sweeper = Thread.ofPlatform().daemon().name("origin-sweep").start(() -> sweep(abandonedBefore));
    }

    DiskWatch disk() {
        return disk;
    }

    /**
     * Stores all of them durably, or none if one is not the publisher's. Putting again mends a damaged file. Returns the
     * keys that it had to write.
     */
    List<Long> put(List<Segment> segments) throws IOException {
        admit(segments);
        return putAdmitted(segments);
    }

    /** The first half of {@link #put}: checks them, and empties their ids of any other edition. */
    void admit(List<Segment> segments) throws IOException {
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            Manifest manifest = verified(segment.manifest(), key);
            if (!manifest.matches(segment.content())) {
                throw unsigned(key);
            }
            admit(manifest);
        }
    }

    List<Long> putAdmitted(List<Segment> segments) throws IOException {
        List<Long> written = new ArrayList<>();
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            disk.write(() -> {
                synchronized (lock(key)) {
                    Segment stored = files.read(key);
                    if (stored == null) {
                        files.write(key, segment);
                        written.add(key);
                    } else if (!Manifest.stateTheSame(stored.manifest(), segment.manifest())) {
                        throw taken(key);
                    }
                    damaged.remove(key);
                }
            });
            refuseIfPurged(Objects.requireNonNull(Manifest.parse(segment.manifest())));
        }
        return written;
    }

    /**
     * Stores a segment of a resumed upload without its content, if one of the drafts that it resumes has that at the same
     * place. Returns whether the segment is now stored.
     */
    boolean takeOver(byte[] signed, long key, List<Integer> drafts) throws IOException {
        admit(verified(signed, key));
        disk.write(() -> {
            synchronized (lock(key)) {
                for (int draft : drafts) {
                    if (!isStored(signed, key)) {
                        files.takeOver(SegmentKey.of(draft, SegmentKey.track(key), SegmentKey.sequence(key)), signed);
                    }
                }
            }
        });
        return isStored(signed, key);
    }

    private boolean isStored(byte[] signed, long key) {
        byte[] stored = manifest(key);
        return stored != null && Manifest.stateTheSame(stored, signed);
    }

    /** Deletes what is held under the edition's id, if that is another edition. */
    void keepOnly(int title, Nonce nonce) throws IOException {
        synchronized (titleLock(title)) {
            if (!editions.holdsOtherThan(title, nonce)) {
                return;
            }
            if (!nonce.equals(ids.nonce(title))) {
                throw ofOtherEdition(title);
            }
            LOG.warn("Title id {} has gone to another edition, so what is stored under it is deleted", title);
            lastWritten.remove(title);
            emptied.add(title);
            forget(title);
            editions.deleteOtherThan(title, nonce);
        }
    }

    Set<Integer> takeEmptied() {
        Set<Integer> taken = Set.copyOf(emptied);
        emptied.removeAll(taken);
        return taken;
    }

    /** Undoes a write that another origin has refused. */
    void retract(List<Long> keys) throws IOException {
        for (long key : keys) {
            files.delete(key);
        }
    }

    /** Stores links from a publisher, in place of those that state the same. Returns them as other origins should get them. */
    Links publish(Links sent, boolean areMoreToCome) throws IOException {
        synchronized (titleLock(sent.title())) {
            if (!sent.links().isEmpty()) {
                admit(sent.title(), sent.links().getFirst());
            }
            Links.Permit old = permit(sent.title());
            SourceAccess access = sent.permit().access();
            Links.Permit permit = areMoreToCome ? old.nextBeside(access) : old.next(access);
            Links stamped = new Links(
                    sent.title(),
                    permit,
                    sent.links().stream()
                            .map(link -> new SourceLink(link.manifest(), link.location(), permit.stamp()))
                            .toList());
            put(stamped);
            return stamped;
        }
    }

    /** Returns whether the title reads from any of the headers' hosts. */
    boolean replaceHeaders(int title, List<SourceAccess.Header> headers) throws IOException {
        synchronized (titleLock(title)) {
            Links.Permit changed = permit(title).withHeaders(headers);
            if (changed != null) {
                links.write(title, changed);
            }
            return changed != null;
        }
    }

    /** Stores links from another origin. Neither they nor their permit replace anything newer. */
    void put(Links sent) throws IOException {
        for (SourceLink link : sent.links()) {
            admit(sent.title(), link);
        }
        if (sent.links().isEmpty()) {
            return;
        }
        synchronized (titleLock(sent.title())) {
            Map<Long, SourceLink> stored =
                    links.read(sent.links().stream().map(SourceLink::key).toList());
            List<SourceLink> newer = new ArrayList<>();
            for (SourceLink link : sent.links()) {
                SourceLink old = stored.get(link.key());
                if (old != null && !old.claim().nonce().equals(link.claim().nonce())) {
                    old = null;
                }
                if (old != null && !Manifest.stateTheSame(old.manifest(), link.manifest())) {
                    throw taken(link.key());
                }
                if (old == null || link.stamp() > old.stamp()) {
                    newer.add(link);
                } else if (!isAccepted(old)) {
                    newer.add(new SourceLink(link.manifest(), old.location(), old.stamp()));
                }
            }
            disk.write(() -> {
                takeNewer(sent.title(), sent.permit());
                links.write(newer);
            });
        }
        refuseIfPurged(sent.links().getFirst().claim());
    }

    void takeNewer(int title, Links.Permit theirs) throws IOException {
        synchronized (titleLock(title)) {
            Links.Permit own = permit(title);
            if (theirs.isNewsTo(own)) {
                links.write(title, own.mergedWith(theirs));
            }
        }
    }

    Links.Summary summary(int title) throws IOException {
        synchronized (titleLock(title)) {
            return new Links.Summary(permit(title), links.digest(title));
        }
    }

    /** The links that it has for these keys of one title, if a key that is still accepted signed them. */
    Links links(int title, List<Long> keys) throws IOException {
        synchronized (titleLock(title)) {
            Links.Permit permit = links.permit(title);
            List<Long> own =
                    keys.stream().filter(key -> SegmentKey.title(key) == title).toList();
            return permit == null
                    ? new Links(title, Links.Permit.NONE, List.of())
                    : new Links(
                            title,
                            permit,
                            links.read(own).values().stream()
                                    .filter(this::isAccepted)
                                    .toList());
        }
    }

    NavigableSet<Long> linked(int title) throws IOException {
        synchronized (titleLock(title)) {
            return links.keys(title);
        }
    }

    /** Those of the keys whose links can be read. Checking every signature is left to {@link #stock}, which knows when to. */
    Set<Long> readableLinks(int title, List<Long> keys) throws IOException {
        synchronized (titleLock(title)) {
            return disk.list(() -> links.read(keys)).keySet();
        }
    }

    /** Reading them all also rids the disk of any that are damaged. */
    List<SourceLink> allLinks(int title) throws IOException {
        List<SourceLink> all = new ArrayList<>();
        for (long block : links.blocks(title)) {
            synchronized (titleLock(title)) {
                all.addAll(links.readBlock(block).values());
            }
        }
        return all;
    }

    /** Null if it is missing or damaged. */
    @Nullable
    Segment read(long key) {
        synchronized (lock(key)) {
            Segment segment = files.read(key);
            if (segment == null && files.has(key)) {
                damaged.add(key);
            } else {
                damaged.remove(key);
            }
            return segment;
        }
    }

    /** A quick look, after which -1 calls for a {@link #read}. */
    int sizeIfUnchanged(long key, ReadBuffers buffers) {
        return damaged.contains(key) ? -1 : files.sizeIfUnchanged(key, buffers);
    }

    /** See {@link SegmentFiles#cursor}. */
    Supplier<@Nullable Stretch> cursor(long key, int first, int end, ReadBuffers buffers) {
        return files.cursor(key, first, end, buffers);
    }

    List<Integer> titles() throws IOException {
        return files.titles();
    }

    /** The keys of the title's files, sound or not. */
    NavigableSet<Long> files(int title) throws IOException {
        NavigableSet<Long> keys = new TreeSet<>();
        for (int track : disk.list(() -> files.tracks(title))) {
            forEachFile(title, track, keys::add);
        }
        return keys;
    }

    /** The keys that this origin holds of a title, less those known to be damaged or outdated. */
    NavigableSet<Long> stock(int title) throws IOException {
        NavigableSet<Long> keys = files(title);
        NavigableSet<Long> linked = linked(title);
        // Titles are signed again in order of key, so any that was left out or half done shows at one end.
        if (outdated.contains(title)
                || !refused(title, ends(keys), ends(linked)).isEmpty()) {
            Set<Long> refused = refused(title, keys, linked);
            keys.removeAll(refused);
            linked.removeAll(refused);
            if (refused.isEmpty()) {
                outdated.remove(title);
            } else {
                outdated.add(title);
            }
        }
        keys.addAll(linked);
        damaged(title).forEach(keys::remove);
        return keys;
    }

    /** As of each title's last {@link #stock}. */
    Set<Integer> outdated() {
        return Set.copyOf(outdated);
    }

    NavigableSet<Long> stock(int title, int track) throws IOException {
        NavigableSet<Long> keys = new TreeSet<>();
        forEachFile(title, track, keys::add);
        damaged(title).forEach(keys::remove);
        return keys;
    }

    NavigableSet<Long> damaged(int title) {
        return damaged.of(title);
    }

    /** In order of key, the signed manifests of those of the keys that are in stock, or also of what is damaged or outdated. */
    List<byte[]> manifests(int title, List<Long> keys, boolean withUnsound) throws IOException {
        NavigableMap<Long, byte[]> found = new TreeMap<>();
        synchronized (titleLock(title)) {
            if (withUnsound || disk.list(() -> links.permit(title) != null)) {
                disk.list(() -> links.read(keys)).forEach((key, link) -> found.put(key, link.manifest()));
            }
        }
        for (long key : keys) {
            byte[] signed = manifest(key);
            if (signed != null) {
                found.put(key, signed);
            }
        }
        if (!withUnsound) {
            damaged(title).forEach(found::remove);
            Predicate<Long> isRefused = key -> verifier.verify(Objects.requireNonNull(found.get(key)), key) == null;
            if (outdated.contains(title)
                    || ends(found.navigableKeySet()).stream().anyMatch(isRefused)) {
                found.keySet().removeIf(isRefused);
            }
        }
        return List.copyOf(found.values());
    }

    /** Puts a manifest in place of a stored one that states the same under another signature. */
    void resign(byte[] signed) throws IOException {
        Manifest claim = Manifest.parse(signed);
        if (claim == null || verifier.verify(signed, claim.segment()) == null) {
            throw new BadInput("the manifest is not signed with this cluster's key");
        }
        synchronized (lock(claim.segment())) {
            Segment stored = unverified.read(claim.segment());
            if (stored != null
                    && Manifest.stateTheSame(stored.manifest(), signed)
                    && !Arrays.equals(stored.manifest(), signed)) {
                files.write(claim.segment(), new Segment(signed, stored.content()));
                damaged.remove(claim.segment());
            }
        }
        synchronized (titleLock(SegmentKey.title(claim.segment()))) {
            SourceLink link = links.read(List.of(claim.segment())).get(claim.segment());
            if (link != null && Manifest.stateTheSame(link.manifest(), signed)) {
                links.write(List.of(new SourceLink(signed, link.location(), link.stamp())));
            }
        }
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
        long floor = SegmentKey.of(title, track, beforeSequence);
        floors.merge(SegmentKey.rendition(floor), beforeSequence, Math::max);
        for (int sequence : disk.readForWrite(() -> files.sequences(title, track))) {
            if (sequence < beforeSequence) {
                disk.write(() -> files.delete(SegmentKey.of(title, track, sequence)));
            }
        }
        damaged(title).subSet(SegmentKey.of(title, track, 0), floor).forEach(damaged::remove);
    }

    /** Where the {@link Fence} keeps a title's term. */
    Path termFile(int title) {
        return terms.resolve(Integer.toString(title));
    }

    /** Beside the terms, so that it is lost with them. */
    Path cleanStopFile() {
        return terms.resolve("clean-stop.json");
    }

    boolean isTrimmed(long key) {
        return SegmentKey.sequence(key) < floors.getOrDefault(SegmentKey.rendition(key), 0);
    }

    void purge(IntPredicate titles) throws IOException {
        for (int title : files.titles()) {
            if (titles.test(title)) {
                erase(title);
            }
        }
    }

    @Override
    public void close() {
        sweeper.interrupt();
    }

    private void erase(int title) throws IOException {
        synchronized (titleLock(title)) {
            // A full disk has no room for the tombstone until the segments have gone.
            files.emptyTitle(title);
            DurableFiles.write(tombstone(title));
            files.deleteTitle(title);
            lastWritten.remove(title);
            forget(title);
        }
    }

    private void forget(int title) throws IOException {
        Files.deleteIfExists(termFile(title));
        damaged(title).forEach(damaged::remove);
        floors.keySet().removeIf(rendition -> SegmentKey.title(SegmentKey.inRendition(rendition, 0)) == title);
    }

    private Manifest verified(byte[] signed, long key) throws IOException {
        Manifest manifest = verifier.verify(signed, key);
        if (manifest != null) {
            return manifest;
        }
        if (verifier.isOfOtherEdition(signed, key)) {
            throw ofOtherEdition(SegmentKey.title(key));
        }
        throw unsigned(key);
    }

    private void admit(int title, SourceLink link) throws IOException {
        if (SegmentKey.title(link.key()) != title) {
            throw unsigned(link.key());
        }
        admit(verified(link.manifest(), link.key()));
    }

    private void admit(Manifest verified) throws IOException {
        int title = SegmentKey.title(verified.segment());
        refuseIfPurged(verified);
        if (!verified.nonce().equals(lastWritten.get(title))) {
            disk.write(() -> {
                synchronized (titleLock(title)) {
                    keepOnly(title, verified.nonce());
                    lastWritten.put(title, verified.nonce());
                }
            });
        }
    }

    /** Also deletes what a write has added while the purge ran. */
    private void refuseIfPurged(Manifest written) throws IOException {
        int title = SegmentKey.title(written.segment());
        boolean isBuried = written.nonce().isNone() && Files.exists(tombstone(title));
        Nonce listed = ids.nonce(title);
        if (isBuried && listed != null && !listed.isNone()) {
            throw ofOtherEdition(title);
        }
        if (isBuried || ids.isPurged(title)) {
            erase(title);
            throw new BadInput("title id " + title + " has been purged; publish again for a new id");
        }
    }

    private Set<Long> refused(int title, Collection<Long> inFiles, Collection<Long> inLinks) throws IOException {
        Set<Long> refused = new TreeSet<>();
        for (long key : inFiles) {
            byte[] signed = manifest(key);
            if (signed != null && verifier.verify(signed, key) == null) {
                refused.add(key);
            }
        }
        Collection<SourceLink> stored;
        synchronized (titleLock(title)) {
            stored = links.read(inLinks).values();
        }
        stored.stream().filter(link -> !isAccepted(link)).forEach(link -> refused.add(link.key()));
        return refused;
    }

    /** A file that cannot be read is damaged, and says nothing of the others. So is one that is cut short behind its head. */
    private byte @Nullable [] manifest(long key) {
        try {
            return disk.<byte @Nullable []>list(() -> files.manifestOfWhole(key));
        } catch (IOException _) {
            Segment again = read(key);
            return again == null ? null : again.manifest();
        }
    }

    private boolean isAccepted(SourceLink link) {
        return verifier.verify(link.manifest(), link.key()) != null;
    }

    private static List<Long> ends(NavigableSet<Long> keys) {
        return keys.isEmpty() ? List.of() : List.of(keys.first(), keys.last());
    }

    private void forEachFile(int title, int track, LongConsumer action) throws IOException {
        disk.list(() -> files.sequences(title, track))
                .forEach(sequence -> action.accept(SegmentKey.of(title, track, sequence)));
    }

    private Object lock(long key) {
        return locks.get(Math.floorMod(key, LOCKS));
    }

    private Object titleLock(int title) {
        return titleLocks.get(Math.floorMod(title, LOCKS));
    }

    Links.Permit permit(int title) throws IOException {
        return disk.list(() -> Objects.requireNonNullElse(links.permit(title), Links.Permit.NONE));
    }

    private static BadInput unsigned(long key) {
        return new BadInput("segment " + SegmentKey.format(key) + " is not signed with this cluster's key");
    }

    /** Worth trying again, since this origin's directory may be the one that is behind. */
    private static IOException ofOtherEdition(int title) {
        return new IOException("title id " + title + " belongs to another edition, by this origin's directory");
    }

    static BadInput taken(long key) {
        return new BadInput("segment " + SegmentKey.format(key) + TAKEN);
    }

    private Path tombstone(int title) {
        return tombstones.resolve(Integer.toString(title));
    }

    /**
     * Looks again at what was damaged, which may have been restored meanwhile, and deletes what crashes left half written.
     * A large store takes minutes to list, so serving does not wait for it.
     */
    private void sweep(Instant before) {
        damaged.all().stream()
                .takeWhile(_ -> !Thread.currentThread().isInterrupted())
                .forEach(this::read);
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
