package hearthcast.server.origin;

import hearthcast.BadInput;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.daemon.SegmentFiles;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.source.SourceAccess;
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
 * <p>A key is written once. Boxes may already hold its bytes, and two editions under one key would make honest boxes
 * look corrupt to a viewer that mixes them. That outlasts a purge, since a box that missed it still has the old bytes.
 */
final class OriginStore implements AutoCloseable {
    /** How the refusal of other bytes under a used key ends. */
    static final String TAKEN = " is already published with other bytes";

    private static final Logger LOG = LoggerFactory.getLogger(OriginStore.class);
    private static final int LOCKS = 509;

    /** A draft that is younger than this is left for the next start, since file times are coarse. */
    private static final Duration RECENT = Duration.ofMinutes(1);

    private final SegmentFiles files;

    /** The same files, whoever signed them. */
    private final SegmentFiles unverified;

    private final LinkFiles links;

    /** An empty file for each title that was purged. */
    private final Path tombstones;

    private final Path terms;
    private final DiskWatch disk = new DiskWatch(System::nanoTime);
    private final Verifier verifier;
    private final IntPredicate purgedByControl;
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

    OriginStore(Path folder, Verifier verifier, Supplier<List<byte[]>> keys, IntPredicate purgedByControl)
            throws IOException {
        this.files = new SegmentFiles(folder, verifier, keys);
        this.unverified = new SegmentFiles(folder, (signed, _) -> Manifest.parse(signed));
        this.links = new LinkFiles(folder);
        this.tombstones = folder.resolve("purged");
        this.damaged = new DamageMarks(folder.resolve("damaged"));
        this.terms = folder.resolve("terms");
        this.verifier = verifier;
        this.purgedByControl = purgedByControl;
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
        List<Long> written = new ArrayList<>();
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            if (!verifier.isGenuine(key, segment)) {
                throw unsigned(key);
            }
            refuseIfPurged(SegmentKey.title(key));
        }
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
            refuseIfPurged(SegmentKey.title(key));
        }
        return written;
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
            if (SegmentKey.title(link.key()) != sent.title() || !isAccepted(link)) {
                throw unsigned(link.key());
            }
        }
        if (sent.links().isEmpty()) {
            return;
        }
        refuseIfPurged(sent.title());
        synchronized (titleLock(sent.title())) {
            Map<Long, SourceLink> stored =
                    links.read(sent.links().stream().map(SourceLink::key).toList());
            List<SourceLink> newer = new ArrayList<>();
            for (SourceLink link : sent.links()) {
                SourceLink old = stored.get(link.key());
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
        refuseIfPurged(sent.title());
    }

    void takeNewer(int title, Links.Permit theirs) throws IOException {
        synchronized (titleLock(title)) {
            if (theirs.stamp() > permit(title).stamp()) {
                links.write(title, theirs);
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
        for (int track : files.tracks(title)) {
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
            if (withUnsound || links.permit(title) != null) {
                links.read(keys).forEach((key, link) -> found.put(key, link.manifest()));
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
            Files.deleteIfExists(termFile(title));
        }
        damaged(title).forEach(damaged::remove);
        floors.keySet().removeIf(rendition -> SegmentKey.title(SegmentKey.inRendition(rendition, 0)) == title);
    }

    /** Also deletes what a write has added while the purge ran. */
    private void refuseIfPurged(int title) throws IOException {
        if (purgedByControl.test(title) || Files.exists(tombstone(title))) {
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

    /** A file that cannot be read is damaged, and says nothing of the others. */
    private byte @Nullable [] manifest(long key) {
        try {
            return files.manifest(key);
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
        files.sequences(title, track).forEach(sequence -> action.accept(SegmentKey.of(title, track, sequence)));
    }

    private Object lock(long key) {
        return locks.get(Math.floorMod(key, LOCKS));
    }

    private Object titleLock(int title) {
        return titleLocks.get(Math.floorMod(title, LOCKS));
    }

    private Links.Permit permit(int title) throws IOException {
        return Objects.requireNonNullElse(links.permit(title), Links.Permit.NONE);
    }

    private static BadInput unsigned(long key) {
        return new BadInput("segment " + SegmentKey.format(key) + " is not signed with this cluster's key");
    }

    private static BadInput taken(long key) {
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
