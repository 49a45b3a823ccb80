package hearthcast.harness.bench.placement;

import hearthcast.core.auth.Grant;
import hearthcast.core.viewer.RoundTrip;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import hearthcast.wire.ReviewEncoder;

/** A home that asks for runs: a viewer, or a box that relays or copies. Shards are places in the region. */
final class Viewer {
    /** What becomes of a run. It is drawn with the grant, so that the box can be told how long it is booked. */
    enum Ending {
        PLAYED,
        TITLE_CHANGED,
        SOURCE_FAILED
    }

    /** The product's first guess, and how long it doubts a shard that was overdue or is said to be down. */
    private static final int FIRST_GUESS_US = 9_000;

    private static final long OVERDUE_US = 8_000_000;
    private static final long DOWN_US = 64_000_000;

    /** A grant is noted as a box, a mint, and a number above a speed. */
    private static final int NOTE_LONGS = 3;

    final RoundTrip roundTrip = new RoundTrip(FIRST_GUESS_US);

    long id;
    int socket;
    Purpose purpose = Purpose.PLAY;
    int whole = -1;
    long segment;

    /** How many more requests the run in hand will answer, and whether it was really granted. */
    int left;

    boolean served;
    Ending ending = Ending.PLAYED;

    // The need in hand. It is open while some chunks are unbooked.
    long dueUs;
    int unbooked;
    boolean urgent;
    long avoid;
    int asks;
    long awaited;

    /** Where a relay asks, or a viewer of the bare mix; -1 for the others. */
    int ownShard = -1;

    // The booked grants of the run in hand.
    int grantedBy;
    int grants;
    int firstBooked;
    private final long[] notes = new long[Sizes.MAX_GRANTS * NOTE_LONGS];

    private long overdue;
    private long overdueUntilUs;
    private long down;
    private long downUntilUs;

    Viewer(long id, int socket) {
        this.id = id;
        this.socket = socket;
    }

    void onOverdue(int shard, long nowUs) {
        overdue = (nowUs < overdueUntilUs ? overdue : 0) | 1L << shard;
        overdueUntilUs = nowUs + OVERDUE_US;
    }

    void onAnswer(int shard, long saidDown, long nowUs) {
        overdue &= ~(1L << shard);
        down = saidDown & ~(1L << shard);
        downUntilUs = nowUs + DOWN_US;
    }

    boolean suspects(int shard, long nowUs) {
        return (((nowUs < overdueUntilUs ? overdue : 0) | (nowUs < downUntilUs ? down : 0)) >>> shard & 1) != 0;
    }

    void note(Grant grant, int booked, float bytesPerS) {
        firstBooked = grants == 0 ? booked : firstBooked;
        int at = NOTE_LONGS * grants++;
        notes[at] = grant.box();
        notes[at + 1] = grant.mint();
        notes[at + 2] = (long) grant.number() << Integer.SIZE | Float.floatToIntBits(bytesPerS);
    }

    long box(int grant) {
        return notes[NOTE_LONGS * grant];
    }

    void review(int grant, Outcome outcome, ReviewEncoder into) {
        int at = NOTE_LONGS * grant;
        into.box(notes[at])
                .mint(notes[at + 1])
                .grant((int) (notes[at + 2] >>> Integer.SIZE))
                .outcome(outcome)
                .bytesPerS(Float.intBitsToFloat((int) notes[at + 2]));
    }
}
