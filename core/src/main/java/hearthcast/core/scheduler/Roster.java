package hearthcast.core.scheduler;

import hearthcast.core.guard.HomeTable;
import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.wire.Sizes;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.random.RandomGenerator;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The boxes of a shard, and how good a source each would be at this moment.
 *
 * <p>Placement looks at many boxes and picks one, so all that it needs for looking is packed into one int per box, its
 * <em>mark</em>: the score as a float, whose lowest bits are replaced by the box's kind of router and its generation. An
 * index entry made in another generation is out of date, which lets a box's holdings be dropped without finding them.
 */
final class Roster {
    static final int MOST_BOXES = 1 << 24;
    static final int GENERATION_MASK = 0xff;

    /** A mark with no score is at most this. */
    static final int NO_SCORE = Candidates.KINDS * (GENERATION_MASK + 1) - 1;

    /** A box this little trusted gets no work until its trust has recovered. */
    private static final float LEAST_TRUST = 0.1f;

    /** A box has grants open for at most this much of its uplink each, between these bounds. No promise rests on it. */
    private static final int BYTES_PER_S_PER_GRANT = 10_000;

    private static final int LEAST_GRANTS = 64;
    private static final int MOST_GRANTS = Sizes.MAX_OPEN_GRANTS * 7 / 8;

    /** A slot is held at the pace of its viewer's line, and is in use for about this share of the time at best. */
    private static final float SLOT_USE = 0.7f;

    private static final float LOAD_WEIGHT = 0.6f;

    /** The slowest line counts as this much faster for each later one that is heard of. */
    private static final float SLOWEST_FORGOTTEN = 1.005f;

    private static final int ENOUGH_LINES = 16;

    private static final long LATE_BEAT_US = 4_500_000;

    /** Each box's index plus one. */
    private final HomeTable places;

    private final IntArrayList vacant = new IntArrayList();
    private @Nullable Member[] byIndex = new Member[64];

    /** Each box's {@link #mark}, and then its {@link #room}. */
    private int[] marks = new int[2 * 64];

    /** When time alone next changes anything about the box. Never late, but may be early. */
    private long[] dueUs = new long[64];

    /** Each box's {@link #side}. */
    private int[] sides = new int[64];

    private final Map<String, Isp> isps = new LinkedHashMap<>();
    private IspTable table = IspTable.NONE;
    private Set<Long> suspended = Set.of();
    private Keyring keyring = new Keyring(Map.of(), 0, Set.of());
    private int ispNumbers;
    private int size;
    private int usable;
    private double busySlots;

    /** The mean time that a viewer's line takes for a byte. */
    private float slowness = 1 / 12.5e6f;

    private int lines;
    private int measuredLines;
    private float slowestLine = Float.POSITIVE_INFINITY;

    /** Keeps the loads that only fetch memory early from being optimised away; see {@link LookAhead}. */
    @SuppressWarnings("UnusedVariable")
    private long fetched;

    Roster(long salt) {
        this.places = new HomeTable(salt);
    }

    static int kind(int mark) {
        return (mark & NO_SCORE) >>> Byte.SIZE;
    }

    @Nullable
    Member byId(long id) {
        int index = indexOf(id);
        return index < 0 ? null : byIndex[index];
    }

    /** -1 for a box that is not here. */
    int indexOf(long id) {
        return (int) places.get(id) - 1;
    }

    @Nullable
    Member at(int index) {
        return byIndex[index];
    }

    @Nullable
    Member anyOne(RandomGenerator random) {
        return size == 0 ? null : byIndex[random.nextInt(size)];
    }

    /** One of this ISP's boxes, or of all if it is null. */
    @Nullable
    Member anyOne(@Nullable Isp isp, RandomGenerator random) {
        if (isp == null) {
            return anyOne(random);
        }
        return isp.members.isEmpty() ? null : isp.members.get(random.nextInt(isp.members.size()));
    }

    IspTable table() {
        return table;
    }

    /** Places the boxes anew that a change of the table, the suspensions or the revocations touches, so that it holds from the next ask on. */
    void follow(IspTable latest, Set<Long> nowSuspended, Keyring keys, long nowUs) {
        if (latest.equals(table) && nowSuspended.equals(suspended) && keys.equals(keyring)) {
            // The next comparison is then of an object with itself.
            suspended = nowSuspended;
            return;
        }
        BitSet touched = barred();
        suspended = nowSuspended;
        keyring = keys;
        touched.xor(barred());
        touched.set(0, latest.equals(table) ? 0 : size);
        table = latest;
        for (int index = touched.nextSetBit(0); index >= 0; index = touched.nextSetBit(index + 1)) {
            Member box = byIndex[index];
            if (box != null) {
                place(box);
                rescore(box, nowUs);
            }
        }
    }

    /** The indexes of the boxes that are revoked. */
    BitSet revoked(Keyring keys) {
        BitSet indexes = new BitSet();
        keys.forEachRevoked(id -> note(id, indexes));
        return indexes;
    }

    private BitSet barred() {
        BitSet indexes = revoked(keyring);
        suspended.forEach(id -> note(id, indexes));
        return indexes;
    }

    private void note(long id, BitSet indexes) {
        int index = indexOf(id);
        if (index >= 0) {
            indexes.set(index);
        }
    }

    /** Call after a change of the box's address. It alone decides whether a box {@link Member#mayLend may lend}. */
    void place(Member box) {
        box.candidates.place(table);
        Locality locality = box.candidates.locality;
        Isp isp = locality.lends() && !suspended.contains(box.id) && !keyring.isRevoked(box.id)
                ? isps.computeIfAbsent(locality.isp(), name -> new Isp(name, ++ispNumbers))
                : null;
        if (!Objects.equals(isp, box.isp)) {
            leaveIsp(box);
            if (isp != null) {
                isp.add(box);
            }
        }
        sides[box.index] = side(box.candidates);
    }

    private void leaveIsp(Member box) {
        Isp isp = box.isp;
        if (isp != null) {
            isp.remove(box);
            if (isp.members.isEmpty()) {
                isps.remove(isp.name);
            }
        }
    }

    /** Those that have boxes here. */
    Collection<Isp> isps() {
        return isps.values();
    }

    /** Null if the home's ISP has no boxes here. */
    @Nullable
    Isp ispOf(Candidates home) {
        return isps.get(home.locality.isp());
    }

    /** The home's ISP if that is walled, and otherwise null. */
    @Nullable
    Isp wallOf(Candidates home) {
        Isp isp = table.hasMarks() ? ispOf(home) : null;
        return isp != null && isp.isWalled ? isp : null;
    }

    /** Whether any box here is of another ISP than this home. */
    boolean hasOutsiders(Candidates home) {
        return table.size() > 0 && isps.size() > (ispOf(home) == null ? 0 : 1);
    }

    /** The number of the home's ISP, or 0, above a bit that is set if it never crosses. A draw compares these, and reads no records. */
    int side(Candidates home) {
        Isp isp = ispOf(home);
        return (isp == null ? 0 : isp.number << 1) | (home.locality.crosses() ? 0 : 1);
    }

    /** Whether the box is of the same ISP as a home with this side. */
    boolean isInside(int index, int side) {
        return (sides[index] ^ side) >>> 1 == 0;
    }

    boolean isOf(int index, Isp isp) {
        return isInside(index, isp.number << 1);
    }

    /** Whether a mark keeps the box from a home with this side. */
    boolean isBarred(int index, int side) {
        return ((sides[index] | side) & 1) != 0 && !isInside(index, side);
    }

    long peek(long id) {
        return places.peek(id);
    }

    /** Brings these boxes into the processor's cache, a step at a time for all. An index may be -1. */
    void expect(int[] indexes, int from, int end) {
        long read = 0;
        for (int at = from; at < end; at++) {
            int index = Math.max(0, indexes[at]);
            Member box = byIndex[index];
            read += marks[2 * index] + (box == null ? 0 : box.peek());
        }
        for (int at = from; at < end; at++) {
            Member box = byIndex[Math.max(0, indexes[at])];
            read += box == null ? 0 : box.candidates.peek();
        }
        fetched += read;
    }

    /** The same for every so many of these copies from the first on, and their boxes. */
    void expect(List<Carried> copies, int first, int step, int end) {
        long read = 0;
        for (int at = first; at < end; at += step) {
            read += copies.get(at).peek();
        }
        for (int at = first; at < end; at += step) {
            read += copies.get(at).box.peek();
        }
        fetched += read;
    }

    /** One more than the highest index in use. */
    int size() {
        return size;
    }

    /** How many boxes were usable when they were last scored. */
    int usable() {
        return usable;
    }

    /** And how many of their slots were in use. */
    double busySlots() {
        return busySlots;
    }

    /** Null if the shard is full. */
    @Nullable
    Member add(long id) {
        if (vacant.isEmpty() && size == MOST_BOXES) {
            return null;
        }
        int index = vacant.isEmpty() ? size++ : vacant.popInt();
        if (index == byIndex.length) {
            int capacity = index + index / 4;
            byIndex = Arrays.copyOf(byIndex, capacity);
            marks = Arrays.copyOf(marks, 2 * capacity);
            sides = Arrays.copyOf(sides, capacity);
            dueUs = Arrays.copyOf(dueUs, capacity);
        }
        Member box = new Member(id, index);
        byIndex[index] = box;
        places.put(id, index + 1L);
        return box;
    }

    void remove(Member box) {
        tally(box, false);
        leaveIsp(box);
        places.put(box.id, 0);
        byIndex[box.index] = null;
        marks[2 * box.index] = (marks[2 * box.index] + 1) & GENERATION_MASK;
        dueUs[box.index] = Long.MAX_VALUE;
        vacant.pushInt(box.index);
    }

    /** Marks order as their scores do. */
    int mark(int index) {
        return marks[2 * index];
    }

    /** The capacity that the box has for a further grant, as the bits of a float. Like a mark, it is near enough a logarithm. */
    int room(int index) {
        return marks[2 * index + 1];
    }

    /** Puts all of the box's index entries out of date. */
    void nextGeneration(Member box) {
        marks[2 * box.index] = marks[2 * box.index] & ~GENERATION_MASK | (marks[2 * box.index] + 1) & GENERATION_MASK;
    }

    /** When the box will have missed a beat. */
    long silentFromUs(Member box) {
        return box.heardUs + box.beatUs + LATE_BEAT_US;
    }

    boolean isPresent(Member box, long nowUs) {
        return !box.left && nowUs < silentFromUs(box);
    }

    boolean isUsable(Member box, long nowUs) {
        return isPresent(box, nowUs) && !box.doubted && box.trust >= LEAST_TRUST && box.isp != null;
    }

    /** A viewer says how fast its line is. None is believed to be slower than a megabit. */
    void onLine(float bytesPerS) {
        lines = Math.min(50, lines + 1);
        slowness += (1 / Math.max(125_000, bytesPerS) - slowness) / lines;
    }

    /** The same from a viewer that has played for a while, and so knows. */
    void onMeasuredLine(float bytesPerS) {
        measuredLines = Math.min(ENOUGH_LINES, measuredLines + 1);
        slowestLine = Math.min(Math.max(125_000, bytesPerS), slowestLine * SLOWEST_FORGOTTEN);
    }

    /** About the slowest of the last few hundred viewers' lines, or 0 until enough have been heard of. */
    float slowestLine() {
        return measuredLines < ENOUGH_LINES ? 0 : slowestLine;
    }

    /** What the box can send to this shard's viewers. */
    float capacity(Member box) {
        return Math.min(box.bytesPerS, box.slots * SLOT_USE / slowness);
    }

    /**
     * Call after any change to the box. The score is its capacity, weighted by trust, by its chance of staying, and against
     * the work that it has. Long transfers of other titles would hold up a relay's short ones.
     */
    void rescore(Member box, long nowUs) {
        boolean isUsable = isUsable(box, nowUs);
        tally(box, isUsable);
        float score = 0;
        if (isUsable
                && box.grants < Math.clamp((long) box.bytesPerS / BYTES_PER_S_PER_GRANT, LEAST_GRANTS, MOST_GRANTS)) {
            float stays = box.stays * box.stays;
            score = capacity(box) * box.trust * stays * stays * (1 - LOAD_WEIGHT * box.load) / (1 + 2 * box.relays);
        }
        marks[2 * box.index + 1] = Float.floatToRawIntBits(capacity(box) / (box.grants + 4));
        marks[2 * box.index] = Float.floatToRawIntBits(score) & ~NO_SCORE
                | box.candidates.kind() << Byte.SIZE
                | marks[2 * box.index] & GENERATION_MASK;
    }

    private void tally(Member box, boolean isUsable) {
        float busy = isUsable ? box.slots * box.load : 0;
        usable += (isUsable ? 1 : 0) - (box.wasUsable ? 1 : 0);
        busySlots += (double) busy - box.wereBusySlots;
        box.wasUsable = isUsable;
        box.wereBusySlots = busy;
    }

    /** The first index in this range that is due, or {@code end}. */
    int nextDue(int from, int end, long nowUs) {
        int at = from;
        while (at < end && dueUs[at] > nowUs) {
            at++;
        }
        return at;
    }

    void setDue(Member box, long atUs) {
        dueUs[box.index] = atUs;
    }
}
