package hearthcast.core.scheduler;

import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Purpose;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The boxes for one answer, each with its range of every segment.
 *
 * <p>Every run at a box needs the same share of each segment's duration. So if the shares add up to less than the whole,
 * and the box serves the earliest deadline first, each transfer ends within that duration, whatever the viewers' phases.
 */
final class Plan {
    /** A box is not worth booking for less. */
    private static final int LEAST_CHUNKS = 3;

    /** A slot is idle for about so long between one lease's last byte and the next one's first. */
    private static final double TURNAROUND_S = 0.05;

    private static final double SINGLE_SHARE = 0.88;

    private static final double CONNECTING_S = 0.1;

    /** A person is waiting for a first segment, so boxes are added until it should take this long. */
    private static final double STARTUP_S = 0.4;

    private final @Nullable Member[] boxes = new Member[Sizes.MAX_GRANTS];
    private final int[] booked = new int[Sizes.MAX_GRANTS];
    private final int[] stripes = new int[Sizes.MAX_GRANTS];
    private int size;
    private int covered;

    /** The uplink that these chunks of every segment take from the box. A slow line holds its slot for longer. */
    static double cost(Member box, Track track, int chunks, float lineBytesPerS) {
        double slowing = Math.max(1, box.bytesPerS / ((double) lineBytesPerS * box.slots));
        double bytes = Chunks.bytes(track.segmentBytes(), chunks) * slowing + TURNAROUND_S * box.bytesPerS / box.slots;
        return chunks == 0 ? 0 : bytes / periodS(track);
    }

    static double periodS(Track track) {
        return Math.max(100, track.segmentMs()) / 1e3;
    }

    void clear() {
        size = 0;
        covered = 0;
    }

    int size() {
        return size;
    }

    Member box(int at) {
        return Objects.requireNonNull(boxes[at]);
    }

    int booked(int at) {
        return booked[at];
    }

    /** What the box relays, or 0. */
    int stripe(int at) {
        return stripes[at];
    }

    int covered() {
        return covered;
    }

    boolean has(Member box) {
        for (int at = 0; at < size; at++) {
            if (box.equals(boxes[at])) {
                return true;
            }
        }
        return false;
    }

    void add(Member box, int chunks, int stripe) {
        boxes[size] = box;
        booked[size] = chunks;
        stripes[size++] = stripe;
        covered |= chunks;
    }

    /** Keeps one box even if none is booked. Stripes are not spares, since each has other chunks. */
    void dropSpares() {
        while (size > 1 && booked[size - 1] == 0 && stripes[size - 1] == 0) {
            size--;
        }
    }

    /**
     * Books as few of the listed boxes as have time for the run, adds spares while the first segment is in doubt, and
     * returns whether that is enough.
     *
     * @param mostLoad no box is booked beyond this share of its time
     */
    boolean split(Shortlist list, Question ask, int number, Track track, double mostLoad, Predicate<Member> eligible) {
        int unbooked = ask.unbookedOn(number);
        double missingBytes = Chunks.bytes(track.segmentBytes(), ask.missingOn(number));
        double slackS = Math.max(0.05, ask.slackUs / 1e6 - CONNECTING_S);
        double neededBytesPerS = ask.urgent ? missingBytes / slackS : 0;
        double wantedBytesPerS = ask.purpose == Purpose.STARTUP ? missingBytes / STARTUP_S : 1.15 * neededBytesPerS;
        double bytesPerS = 0;
        clear();
        for (int rank = 0; rank < list.size() && size < Sizes.MAX_GRANTS && (unbooked & ~covered) != 0; rank++) {
            Member box = list.get(rank);
            int range = Chunks.head(unbooked & ~covered, Chunks.COUNT);
            int room =
                    ask.single ? roomNow(box, track, mostLoad, slackS) : room(box, track, mostLoad, ask.lineBytesPerS);
            int chunks = Chunks.head(range, room);
            if (Integer.bitCount(chunks) >= Math.min(LEAST_CHUNKS, Integer.bitCount(range)) && eligible.test(box)) {
                add(box, chunks, 0);
                bytesPerS += box.bytesPerS / (1 + box.load());
            }
        }
        boolean whole = (unbooked & ~covered) == 0;
        if (ask.single && whole && size > 0 && ask.purpose != Purpose.STARTUP) {
            return true;
        }
        for (int rank = 0; whole && rank < list.size() && size < Sizes.MAX_GRANTS; rank++) {
            if (size > ask.spares && bytesPerS >= (ask.congested ? neededBytesPerS : wantedBytesPerS)) {
                break;
            }
            Member box = list.get(rank);
            if (!has(box) && box.load() < mostLoad + 0.1 && eligible.test(box)) {
                add(box, 0, 0);
                bytesPerS += box.bytesPerS / (1 + box.load());
            }
        }
        return whole && size > 0 && (bytesPerS >= neededBytesPerS || mostLoad > 1);
    }

    /** How many chunks the box could deliver in this time, with some left for a rescue. */
    private static int roomNow(Member box, Track track, double mostLoad, double slackS) {
        double freeBytesPerS = Math.max(1, mostLoad) * box.bytesPerS - box.bookedBytesPerS;
        return (int) Math.clamp(
                freeBytesPerS * slackS * SINGLE_SHARE / Chunks.bytes(track.segmentBytes(), 1), 0, Chunks.COUNT);
    }

    /** How many chunks of each segment the box has time for. An idle one can give a slow line all the time that it takes. */
    private static int room(Member box, Track track, double mostLoad, float lineBytesPerS) {
        double freeBytesPerS = mostLoad * box.bytesPerS - box.bookedBytesPerS;
        float line = box.bookingCount == 0 ? Float.MAX_VALUE : lineBytesPerS;
        double one = cost(box, track, 1, line);
        double each = cost(box, track, 3, line) - one;
        return freeBytesPerS < one ? 0 : (int) Math.min(Chunks.COUNT, 1 + (freeBytesPerS - one) / each);
    }
}
