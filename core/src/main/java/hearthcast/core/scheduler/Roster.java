package hearthcast.core.scheduler;

import java.util.Arrays;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The boxes of a shard, and how good a source each would be at this moment.
 *
 * <p>Placement looks at many boxes and picks one, so all that it needs for looking is packed into one int per box: the
 * score as a float, whose low byte is replaced by the box's generation. An index entry made in another generation is
 * out of date, which lets a box's holdings be dropped without finding them.
 */
final class Roster {
    static final int MOST_BOXES = 1 << 24;
    static final int GENERATION_MASK = 0xff;

    /** A box this little trusted gets no work until its trust has recovered. */
    private static final float LEAST_TRUST = 0.1f;

    /** Viewers of other titles leave a relay's uplink alone if they can. */
    private static final float RELAY_PENALTY = 0.2f;

    /** A term with less room than this is not worth a lease; its renewal is overdue too. */
    private static final long LEAST_ROOM_US = 3_000_000;

    private final Context context;

    /** Each box's index plus one. */
    private final HomeTable places;

    private final IntArrayList vacant = new IntArrayList();
    private @Nullable Lender[] byIndex = new Lender[64];
    private int[] marks = new int[64];

    /** When time alone next changes anything about the box. Never late, but may be early. */
    private long[] dueUs = new long[64];

    private int size;

    Roster(Context context) {
        this.context = context;
        this.places = new HomeTable(context.salt);
    }

    @Nullable
    Lender byId(long id) {
        int index = indexOf(id);
        return index < 0 ? null : byIndex[index];
    }

    /** -1 for a box that is not here. */
    int indexOf(long id) {
        return (int) places.get(id) - 1;
    }

    /** See {@link LookAhead}. */
    long peek(long id) {
        return places.peek(id);
    }

    @Nullable
    Lender at(int index) {
        return byIndex[index];
    }

    @Nullable
    Lender anyOne() {
        return size == 0 ? null : byIndex[context.random.nextInt(size)];
    }

    /** One more than the highest index in use. */
    int size() {
        return size;
    }

    /** Null if the shard is full. */
    @Nullable
    Lender add(long id) {
        if (vacant.isEmpty() && size == MOST_BOXES) {
            return null;
        }
        int index = vacant.isEmpty() ? size++ : vacant.popInt();
        if (index == byIndex.length) {
            int capacity = index + index / 4;
            byIndex = Arrays.copyOf(byIndex, capacity);
            marks = Arrays.copyOf(marks, capacity);
            dueUs = Arrays.copyOf(dueUs, capacity);
        }
        Lender box = new Lender(id, index);
        byIndex[index] = box;
        places.put(id, index + 1L);
        return box;
    }

    void remove(Lender box) {
        places.put(box.id, 0);
        byIndex[box.index] = null;
        marks[box.index] = (marks[box.index] + 1) & GENERATION_MASK;
        dueUs[box.index] = Long.MAX_VALUE;
        vacant.pushInt(box.index);
    }

    /** Score and generation. Marks order as their scores do; one with no score is at most {@link #GENERATION_MASK}. */
    int mark(int index) {
        return marks[index];
    }

    /** Puts all of the box's index entries out of date. */
    void forgetShelves(Lender box) {
        if (box.shelves > 0) {
            marks[box.index] = marks[box.index] & ~GENERATION_MASK | (marks[box.index] + 1) & GENERATION_MASK;
            box.digest = 0;
            box.shelves = 0;
        }
    }

    boolean isLending(Lender box) {
        return context.nowUs < unusableFromUs(box);
    }

    boolean isUsable(Lender box) {
        return isLending(box) && !box.doubted && box.trust >= LEAST_TRUST;
    }

    /** Call after any change to the box. */
    void rescore(Lender box) {
        float score = 0;
        if (isUsable(box) && box.leased < box.slotCount()) {
            float stays = box.stays * box.stays;
            score = box.nextBytesPerS() * box.trust * box.trust * stays * stays * (box.relays > 0 ? RELAY_PENALTY : 1);
        }
        marks[box.index] = Float.floatToRawIntBits(score) & ~GENERATION_MASK | marks[box.index] & GENERATION_MASK;
    }

    /** Reads these boxes' memory, as {@link LookAhead} does. An index may be vacant, or -1. */
    long peek(int[] indexes, int count) {
        long read = 0;
        for (int i = 0; i < count; i++) {
            int at = Math.max(0, indexes[i]);
            read += marks[at] + dueUs[at] + (byIndex[at] == null ? 0 : 1);
        }
        // The JVM lays fields out by size, so these few reach every cache line of the box.
        for (int i = 0; i < count; i++) {
            Lender box = byIndex[Math.max(0, indexes[i])];
            read += box == null ? 0 : box.id + box.unreviewed + box.epoch + box.relays;
        }
        for (int i = 0; i < count; i++) {
            Lender box = byIndex[Math.max(0, indexes[i])];
            read += box == null || box.slots.length == 0 ? 0 : box.slots[box.slots.length - 1];
        }
        return read;
    }

    /** The first index in this range that is due, or {@code end}. */
    int nextDue(int from, int end) {
        int at = from;
        while (at < end && dueUs[at] > context.nowUs) {
            at++;
        }
        return at;
    }

    void dueBy(Lender box, long atUs) {
        dueUs[box.index] = Math.min(dueUs[box.index], atUs);
    }

    void setDue(Lender box, long atUs) {
        dueUs[box.index] = atUs;
    }

    /** When the term will have too little room left for a lease. */
    long unusableFromUs(Lender box) {
        return box.termEndUs - Math.min(LEAST_ROOM_US, context.tuning.maxLeaseUs()) + 1;
    }
}
