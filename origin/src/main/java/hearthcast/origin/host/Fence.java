package hearthcast.origin.host;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.BadInput;
import hearthcast.client.index.TrackLayout;
import hearthcast.common.io.DurableFiles;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.protocol.transfer.Segment;
import hearthcast.server.directory.Keepers;
import hearthcast.transport.media.SegmentCodec;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.IntPredicate;
import java.util.stream.Stream;

/**
 * Lets one publisher at a time write an edition at this origin. Thread-safe; every call blocks.
 *
 * <p>An edition's first publisher has term 0. One that takes over claims a later term at every origin of its circle, and from then on
 * they refuse earlier ones. What they held at that moment is then all that was ever written, provided that no disk has
 * gone back in time. Only a restart can do that, so an origin vouches for an edition once it has been sent an index
 * since it started: an index follows all that it lists. Until then the term on its disk may be too low, so it takes no
 * upload to a listed edition before the other origins have {@linkplain #confirm confirmed} it, or the publisher has found by their
 * {@linkplain KnownRuns runs} that no disk has gone back.
 *
 * <p>The <em>circle</em> is every origin that may have taken an upload: the edition's {@link Keepers}, past and present, since an
 * origin may be late to hear that they have changed. It only grows, and travels with every copy and confirmation. A past keeper
 * gets no more indexes, and a retired one cannot answer, so the keepers' {@link Roll} speaks for them.
 */
public final class Fence {
    private static final int RUNS_KEPT = 8;

    /** How the refusal of an earlier term ends. */
    public static final String OVERTAKEN = " has been taken over by another publisher";

    /** What the answer says when the term cannot be confirmed. */
    public static final String UNCONFIRMED = " may have been taken over before this origin restarted";

    /**
     * An origin's word on an edition.
     *
     * @param origins how many there are, by its directory
     * @param newest the last key of each track
     * @param circle as {@link Keepers#bits}; 0 if it has not heard of the edition, and then any origin may be in it
     * @param runs see {@link #runs}
     * @param started like {@code retired}, from the {@link Roll} of its last index, if that was of this term
     */
    public record Word(
            int term,
            boolean vouches,
            int origins,
            List<Long> newest,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long circle,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> runs,
            @JsonSetter(nulls = Nulls.AS_EMPTY) List<Long> started,
            @JsonSetter(nulls = Nulls.AS_EMPTY) long retired) {}

    /**
     * How the other origins stood when an index came.
     *
     * @param started their runs. The index follows whatever those may have forgotten.
     * @param retired as {@link Keepers#bits}, those that its publisher knew to be retired, and so no longer writes to
     */
    record Roll(int term, List<Long> started, long retired) {
        static final Roll NONE = new Roll(0, List.of(), 0);
    }

    private final OriginStore store;
    private final Set<Integer> vouched = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Long> circles = new ConcurrentHashMap<>();
    private final ReadWriteLock writes = new ReentrantReadWriteLock();
    private final Set<Integer> closedToClaims = ConcurrentHashMap.newKeySet();
    private final Map<Integer, Roll> rolls = new ConcurrentHashMap<>();
    private final List<Long> runs;
    private boolean isStopped;

    Fence(OriginStore store) {
        this.store = store;
        CleanStop last = CleanStop.take(store.cleanStopFile());
        circles.putAll(last.circles());
        runs = Stream.concat(Stream.of(new SecureRandom().nextLong()), last.runs().stream())
                .limit(RUNS_KEPT)
                .toList();
    }

    /** The id of this run of the origin, then those that led up to it through clean stops. */
    List<Long> runs() {
        return runs;
    }

    /** Whether an upload with these {@link KnownRuns#names} is for this run. */
    boolean isAmong(String names) {
        return List.of(names.split(",")).contains(Long.toHexString(runs.getFirst()));
    }

    /** Takes no later term from now on, and leaves a {@link CleanStop}. */
    synchronized void stop(IntPredicate isLive) throws IOException {
        isStopped = true;
        Map<Integer, Long> live = new HashMap<>(circles);
        live.keySet().removeIf(title -> !isLive.test(title));
        new CleanStop(runs, live).write(store.cleanStopFile());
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

    /** Call once these segments of a publisher's are stored. */
    void note(List<Segment> segments, Roll roll) {
        segments.stream()
                .map(SegmentCodec::key)
                .filter(key -> SegmentKey.track(key) == TrackLayout.INDEX_TRACK)
                .forEach(key -> rolls.put(SegmentKey.title(key), roll));
    }

    /** Grants each term once. No write of an earlier term is under way when it returns, or begins afterwards. */
    void claim(int title, int term) throws IOException {
        Lock alone = writes.writeLock();
        alone.lock();
        try {
            if (closedToClaims.contains(title)) {
                throw new BadInput("title id " + title + " is going on in a new edition");
            }
            if (!raise(title, term)) {
                throw overtaken(title);
            }
        } finally {
            alone.unlock();
        }
    }

    /** Grants no more terms of the edition, if it can vouch that this one is the latest. Its publisher may still write. */
    boolean closeToClaims(int title, int term) throws IOException {
        Lock alone = writes.writeLock();
        alone.lock();
        try {
            boolean isLatest = vouches(title) && term(title) == term;
            if (isLatest) {
                closedToClaims.add(title);
            }
            return isLatest;
        } finally {
            alone.unlock();
        }
    }

    Word word(int title, int origins) throws IOException {
        int term = term(title);
        Roll last = rolls.getOrDefault(title, Roll.NONE);
        Roll roll = last.term == term ? last : Roll.NONE;
        return new Word(
                term,
                vouches(title),
                origins,
                store.disk().list(() -> store.newest(title)),
                circles.getOrDefault(title, 0L),
                runs,
                roll.started,
                roll.retired);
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
        if (isLater && isStopped) {
            throw new IOException("this origin is stopping");
        }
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
