package hearthcast.lab.bench.placement;

import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.ReviewEncoder;
import hearthcast.protocol.wire.Sizes;
import org.jspecify.annotations.Nullable;

/** A home as it asks for one pool: for a viewer, or for a box that relays or copies. Shards are places in the region. */
final class AskingHome {
    /** A grant is noted as a box, a mint, and a number above a speed. */
    private static final int NOTE_LONGS = 3;

    final Manners manners;

    /** Null for a box. */
    final @Nullable BenchViewer owner;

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
    int need;
    long dueUs;
    boolean open;
    long neededUs;

    /** The run or channel, and the number of the first ask for it. */
    long reel;

    long firstAsk;

    /** It has a pool, and wants more boxes for it. */
    boolean topsUp;

    /** It wants them because its first answer had too few. That one has decided its request. */
    boolean isThin;

    int asks;
    long awaited;

    // Pacing
    boolean isNew;
    int place;
    int unanswered;
    int rounds;
    long againUs;

    /** Where a box asks, or a viewer of the bare mix; -1 for the others. */
    int ownShard = -1;

    // The grants of the latest answer.
    int grantedBy;
    int grants;
    boolean reviewed;
    private final long[] notes = new long[Sizes.MAX_GRANTS * NOTE_LONGS];

    AskingHome(long id, int socket, @Nullable BenchViewer owner) {
        this.id = id;
        this.socket = socket;
        this.owner = owner;
        manners = owner == null ? new Manners() : owner.manners;
    }

    boolean isUrgent(long nowUs) {
        return neededUs - nowUs <= Pacing.URGENT_US;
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
