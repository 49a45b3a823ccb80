package hearthcast.server.origin;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.hls.TrackLayout;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.Keepers;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * Lets one publisher at a time write an edition at this origin. Thread-safe; every call blocks.
 *
 * <p>An edition's first publisher has term 0. One that takes over claims a later term at every origin of its circle, and from then on
 * they refuse earlier ones. What they held at that moment is then all that was ever written, provided that no disk has
 * gone back in time. Only a restart can do that, so an origin vouches for an edition once it has been sent an index
 * since it started: an index follows all that it lists. Until then the term on its disk may be too low, so it takes no
 * upload to a listed edition before the other origins have {@linkplain #confirm confirmed} it.
 *
 * <p>The <em>circle</em> is every origin that may have taken an upload: the edition's {@link Keepers}, past and present, since an
 * origin may be late to hear that they have changed. It only grows, and travels with every copy and confirmation.
 */
final class Fence {
    /** How the refusal of an earlier term ends. */
    static final String OVERTAKEN = " has been taken over by another publisher";

    /** What the answer says when the term cannot be confirmed. */
    static final String UNCONFIRMED = " may have been taken over before this origin restarted";

    /**
     * An origin's word on an edition.
     *
     * @param origins how many there are, by its directory
     * @param newest the last key of each track
     * @param circle as {@link Keepers#bits}; 0 from an origin of 0.4.0, for which it is all of them
     */
    record Word(
            int term,
            boolean vouches,
            int origins,
            List<Long> newest,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long circle) {}

    private final OriginStore store;
    private final Set<Integer> vouched = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> circles = new ConcurrentHashMap<>();
    private final ReadWriteLock writes = new ReentrantReadWriteLock();

    Fence(OriginStore store) {
        this.store = store;
    }

    boolean vouches(int title) {
        return vouched.contains(title);
    }

    /** Adds these origins to an edition's circle, and returns all of it. */
    long widen(int title, long origins) {
        return circles.merge(title, origins, (known, more) -> known | more);
    }

    /**
     * Takes the term from the others. A claim reaches the whole circle, so one that vouches knows the latest. If none does, all
     * their disks may be from before a claim, and the publisher has to go on in a new edition.
     *
     * @param others the words of those that answered
     * @return whether the term is now known; a publisher that is known to be overtaken is refused either way
     */
    boolean confirm(int title, int publishersTerm, List<Word> others) throws IOException {
        others.forEach(word -> widen(title, word.circle));
        raise(title, others.stream().mapToInt(Word::term).max().orElse(0));
        if (publishersTerm < term(title)) {
            throw overtaken(title);
        }
        return others.stream().anyMatch(Word::vouches);
    }

    /** Stores a publisher's segments as {@link OriginStore#put} does, unless a later term has been claimed. */
    List<Long> put(List<Segment> segments, int term) throws IOException {
        Lock shared = writes.readLock();
        shared.lock();
        try {
            store.admit(segments);
            for (int title : titles(segments)) {
                if (term < term(title)) {
                    throw overtaken(title);
                }
            }
            List<Long> written = store.putAdmitted(segments);
            onStored(segments, term);
            return written;
        } finally {
            shared.unlock();
        }
    }

    /** Stores what another origin has just taken from a publisher. That is how a new or emptied origin learns the term. */
    void putCopies(List<Segment> segments, int term) throws IOException {
        store.put(segments);
        onStored(segments, term);
    }

    /** Grants each term once. No write of an earlier term is under way when it returns, or begins afterwards. */
    void claim(int title, int term) throws IOException {
        Lock alone = writes.writeLock();
        alone.lock();
        try {
            if (!raise(title, term)) {
                throw overtaken(title);
            }
        } finally {
            alone.unlock();
        }
    }

    Word word(int title, int origins) throws IOException {
        return new Word(
                term(title),
                vouches(title),
                origins,
                store.disk().list(() -> store.newest(title)),
                circles.getOrDefault(title, 0L));
    }

    private void onStored(List<Segment> segments, int term) throws IOException {
        for (Segment segment : segments) {
            long key = SegmentCodec.key(segment);
            if (term > 0) {
                raise(SegmentKey.title(key), term);
            }
            if (SegmentKey.track(key) == TrackLayout.INDEX_TRACK) {
                vouched.add(SegmentKey.title(key));
            }
        }
    }

    private synchronized boolean raise(int title, int term) throws IOException {
        boolean isLater = term > term(title);
        if (isLater) {
            byte[] bytes = ByteBuffer.allocate(Integer.BYTES).putInt(term).array();
            store.disk().write(() -> DurableFiles.write(store.termFile(title), bytes));
        }
        return isLater;
    }

    /** A file that is cut short counts as lost, like the rest of a disk. */
    private int term(int title) throws IOException {
        Path file = store.termFile(title);
        byte[] stored = store.disk().readForWrite(() -> Files.exists(file) ? Files.readAllBytes(file) : new byte[0]);
        return stored.length == Integer.BYTES ? ByteBuffer.wrap(stored).getInt() : 0;
    }

    static List<Integer> titles(List<Segment> segments) {
        return segments.stream()
                .map(segment -> SegmentKey.title(SegmentCodec.key(segment)))
                .distinct()
                .toList();
    }

    private static BadInput overtaken(int title) {
        return new BadInput("title id " + title + OVERTAKEN);
    }
}
