package hearthcast.lab.bench.placement;

import hearthcast.core.pool.RoundTrip;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.ReviewEncoder;
import hearthcast.protocol.wire.Sizes;
import org.jspecify.annotations.Nullable;

/** A home as it asks for one pool: for a viewer, or for a box that relays or copies. Shards are places in the region. */
final class AskingHome {
    /** A first guess at the round trip, and how long the product doubts a shard that was overdue or is said to be down. */
    private static final int FIRST_GUESS_US = 9_000;

    private static final long OVERDUE_US = 8_000_000;
    private static final long DOWN_US = 32_000_000;

    /** A grant is noted as a box, a mint, and a number above a speed. */
    private static final int NOTE_LONGS = 3;

    final RoundTrip roundTrip = new RoundTrip(FIRST_GUESS_US);

    /** Null for a box. */
    @Nullable
    BenchViewer owner;

    long id;
    int socket;
    long segment;
    int chunks = -1;

    /** How many more requests the pool in hand will answer, and whether it was really granted. */
    int left;

    boolean served;

    /** The anchor of its channel has sent it to its own shard. */
    boolean crowd;

    /** When it last had itself counted among its channel's viewers. */
    long countedUs = Times.LONG_AGO;

    // The need in hand.
    long dueUs;
    boolean open;
    boolean urgent;

    /** It has a pool, and wants more boxes for it. */
    boolean topsUp;

    int asks;
    long awaited;

    /** Where a box asks, or a viewer of the bare mix; -1 for the others. */
    int ownShard = -1;

    // The grants of the latest answer.
    int grantedBy;
    int grants;
    boolean reviewed;
    private final long[] notes = new long[Sizes.MAX_GRANTS * NOTE_LONGS];

    private long overdue;
    private long overdueUntilUs;
    private long down;
    private long downUntilUs;

    AskingHome(long id, int socket) {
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

    void note(Grant grant, float bytesPerS) {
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
