package hearthcast.publisher.parts;

import hearthcast.client.index.TrackParts;
import hearthcast.client.index.TrackParts.Parted;
import hearthcast.client.index.TrackParts.Stated;
import hearthcast.core.catalog.PartHeader;
import hearthcast.core.catalog.PartHeader.Role;
import hearthcast.publisher.parts.PartSource.Made;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Numbers one track's parts, in step with the other rungs of its ladder, and checks them against the whole segments. Numbers
 * only go up, so none is given twice. For one thread at a time, among all the series of a title.
 */
final class PartSeries {
    /** Playlists name the parts of the last three target durations (rfc8216bis, 6.2.2), and segments may be shorter. */
    private static final int RECENT = 4;

    /** A rung that is further behind has been away, and nobody waits for its numbers. */
    private static final int MOST_FILLERS = 64;

    /** Whole segments' durations are known to the millisecond, and a chunked one's only by its template. */
    private static final int LEAST_DURATION_US = 1_000;

    interface Out {
        void send(long number, byte[] content);
    }

    private static final class Begun {
        final long first;
        /** Emptied once they have been checked. */
        final List<Made> parts = new ArrayList<>();

        int places;

        /** Of the whole segment, once that is known. */
        long bytes = -1;

        Role last = Role.INNER;

        Begun(long first) {
            this.first = first;
        }
    }

    private final Supplier<List<PartSeries>> ladder;
    private final Out out;
    /** By sequence number. */
    private final NavigableMap<Integer, Begun> begun = new TreeMap<>();

    private final List<Parted> recent = new ArrayList<>();
    private long next;

    /** The last segment that had parts and gets no more. The title's other manifest may never list it. */
    private Map.Entry<Integer, List<Made>> closed = Map.entry(-1, List.of());

    /** @param ladder itself and the other rungs */
    PartSeries(long first, Supplier<List<PartSeries>> ladder, Out out) {
        this.next = first;
        this.ladder = ladder;
        this.out = out;
    }

    /** False if it is not the segment's next part, or the segment takes no more. */
    boolean add(int sequence, int place, Made part) {
        Begun segment = place == 0 ? begin(sequence) : begun.get(sequence);
        if (segment == null || segment.last != Role.INNER || segment.places != place) {
            return false;
        }
        if (!part.isLast() && next + 1 >= limit(sequence)) {
            breakOff(sequence, segment);
            return false;
        }
        if (part.media().length > 0) {
            segment.parts.add(part);
        }
        if (part.isLast()) {
            segment.bytes =
                    segment.parts.stream().mapToLong(one -> one.media().length).sum();
        }
        send(sequence, segment, part, part.isLast() ? Role.LAST : Role.INNER);
        return true;
    }

    /**
     * The whole segment has been taken. If its parts so far are its beginning, the rest goes out as its last one, so that a part
     * which the packager dropped, or a connection that broke, costs players only a moment.
     *
     * @param content null for a gap
     * @param longestUs that such a rest may last
     * @return whether its parts are exactly that content
     */
    boolean settle(int sequence, byte @Nullable [] content, long durationUs, int longestUs) {
        Begun segment = begun.containsKey(sequence) ? begun.get(sequence) : begin(sequence);
        begun.headMap(sequence - RECENT).clear();
        recent.removeIf(one -> one.sequence() <= sequence - RECENT);
        if (segment == null) {
            return false;
        }
        int shared = content == null ? -1 : sharedBytes(segment.parts, content);
        boolean isWhole = segment.last == Role.LAST && content != null && shared == content.length;
        if (segment.last == Role.INNER && content != null && shared > 0) {
            long restUs = durationUs
                    - segment.parts.stream().mapToLong(Made::durationUs).sum();
            isWhole = (shared == content.length || restUs - LEAST_DURATION_US <= longestUs)
                    && add(sequence, segment.places, rest(segment, content, shared, Math.min(restUs, longestUs)));
        }
        breakOff(sequence, segment);
        keep(sequence);
        if (isWhole) {
            List<Stated> stated = segment.parts.stream()
                    .map(part -> new Stated(part.media().length, part.durationUs(), part.isIndependent()))
                    .toList();
            recent.add(new Parted(sequence, (int) segment.first, stated));
        }
        segment.parts.clear();
        segment.bytes = content == null ? -1 : content.length;
        return isWhole;
    }

    /** For an index whose newest segment is the one before this. */
    TrackParts stated(int targetUs, int nextSegment) {
        Map.Entry<Integer, Begun> coming = begun.ceilingEntry(nextSegment);
        if (coming == null) {
            catchUp(firstOf(nextSegment));
        }
        return new TrackParts(
                targetUs, List.copyOf(recent), nextSegment, (int) (coming == null ? next : coming.getValue().first));
    }

    /** Whether the segment has had its last part, or the one that usually comes before that. */
    boolean isEnding(int sequence) {
        Begun segment = begun.get(sequence);
        return segment != null && (segment.last == Role.LAST || segment.places == usualPlaces() - 1);
    }

    /** Those so far of a segment that is growing, or was the last to. */
    List<Made> partsOf(int sequence) {
        Begun segment = begun.get(sequence);
        return closed.getKey() == sequence
                ? closed.getValue()
                : segment == null ? List.of() : List.copyOf(segment.parts);
    }

    private void keep(int sequence) {
        closed = partsOf(sequence).isEmpty() ? closed : Map.entry(sequence, partsOf(sequence));
    }

    /** How long a segment is that has had its last part, or that the title's other manifest has taken. Otherwise -1. */
    long wholeBytes(int sequence) {
        Begun segment = begun.get(sequence);
        return segment == null ? -1 : segment.bytes;
    }

    /** Another run of the encoder gets the sequence numbers from this one on. No index may lead to the parts that they have had. */
    void abandonFrom(int sequence) {
        keep(sequence);
        NavigableMap<Integer, Begun> abandoned = begun.tailMap(sequence, true);
        abandoned.forEach(this::breakOff);
        abandoned.clear();
    }

    /** No more of the growing segment can be read. It is broken off now, unless its rest may yet go out as one part. */
    void giveUp() {
        Map.Entry<Integer, Begun> newest = begun.lastEntry();
        if (newest != null && !isEnding(newest.getKey())) {
            breakOff(newest.getKey(), newest.getValue());
        }
    }

    /** The number that its next part gets. */
    long next() {
        return next;
    }

    /** Null if it has begun already, or the other rungs have left it no numbers. */
    private @Nullable Begun begin(int sequence) {
        Map.Entry<Integer, Begun> before = begun.lastEntry();
        if (before != null && before.getKey() >= sequence) {
            return null;
        } else if (before != null) {
            breakOff(before.getKey(), before.getValue());
        }
        long first = firstOf(sequence);
        if (first < next || first >= limit(sequence)) {
            return null;
        }
        catchUp(first);
        while (next < first) {
            out.send(next++, new PartHeader(sequence - 1, 0, 0, false, Role.FILLER).before(new byte[0]));
        }
        Begun segment = new Begun(first);
        begun.put(sequence, segment);
        return segment;
    }

    private void catchUp(long first) {
        next = first - next > MOST_FILLERS ? first : next;
    }

    /** Where a rung has begun the segment. The first to do so leaves the others room to finish the one before. */
    private long firstOf(int sequence) {
        List<PartSeries> rungs = ladder.get();
        return rungs.stream()
                .flatMap(rung -> Stream.ofNullable(rung.begun.get(sequence)))
                .mapToLong(segment -> segment.first)
                .max()
                .orElseGet(() ->
                        rungs.stream().mapToLong(PartSeries::likelyEnd).max().orElse(next));
    }

    /** The number after its newest segment's last part, if that has as many as the last which was whole. */
    private long likelyEnd() {
        Begun newest = begun.isEmpty() ? null : begun.lastEntry().getValue();
        return newest == null || newest.last != Role.INNER ? next : Math.max(next + 1, newest.first + usualPlaces());
    }

    private int usualPlaces() {
        return begun.descendingMap().values().stream()
                .filter(segment -> segment.last == Role.LAST)
                .mapToInt(segment -> segment.places)
                .findFirst()
                .orElse(0);
    }

    /** The first number that any rung has given a later segment. */
    private long limit(int sequence) {
        return ladder.get().stream()
                .flatMap(rung -> Stream.ofNullable(rung.begun.higherEntry(sequence)))
                .mapToLong(later -> later.getValue().first)
                .min()
                .orElse(Long.MAX_VALUE);
    }

    /** Unless it has ended. */
    private void breakOff(int sequence, Begun segment) {
        if (segment.last == Role.INNER) {
            send(sequence, segment, new Made(new byte[0], 0, false, true), Role.BROKEN);
        }
    }

    private void send(int sequence, Begun segment, Made part, Role role) {
        segment.last = role;
        PartHeader header = new PartHeader(sequence, segment.places++, part.durationUs(), part.isIndependent(), role);
        out.send(next++, header.before(part.media()));
    }

    /** It is independent if the others show that every part is, as in sound. */
    private static Made rest(Begun segment, byte[] content, int from, long durationUs) {
        return new Made(
                Arrays.copyOfRange(content, from, content.length),
                from == content.length ? 0 : (int) Math.max(LEAST_DURATION_US, durationUs),
                segment.parts.size() > 1 && segment.parts.stream().allMatch(Made::isIndependent),
                true);
    }

    /** How long the parts are together, or -1 if the content does not begin with them. */
    private static int sharedBytes(List<Made> parts, byte[] content) {
        int at = 0;
        for (Made part : parts) {
            int end = at + part.media().length;
            if (end > content.length || !Arrays.equals(part.media(), 0, end - at, content, at, end)) {
                return -1;
            }
            at = end;
        }
        return at;
    }
}
