package hearthcast.harness.bench.placement;

import hearthcast.core.viewer.AskPace;
import hearthcast.core.viewer.Congestion;
import hearthcast.core.viewer.RoundTrip;
import hearthcast.core.viewer.Route;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.AskEncoder;
import hearthcast.wire.Outcome;
import hearthcast.wire.ReviewEncoder;

/** One viewer: what it plays, its one open request, and what it remembers of shards. Shards are places in the ring. */
final class Viewer {
    static final long NEVER = Long.MAX_VALUE;
    static final int NO_SHARD = -1;

    private static final int FIRST_GUESS_US = 10_000;
    private static final int NUMBERS_PER_MS = 32;

    /** More than fall due in the two requests for which a shard stays a suspect. */
    private static final int SUSPECTS = 4;

    /** A note is a box, a mint, and a lease's number, speed and shard. */
    private static final int NOTE_LONGS = 3;

    private static final int FAILED_NOTE = Sizes.MAX_REVIEWS;
    private static final int SUSPECTS_AT = (FAILED_NOTE + 1) * NOTE_LONGS;

    final int own;
    final RoundTrip roundTrip = new RoundTrip(FIRST_GUESS_US);
    final Congestion congestion;
    final AskPace pace;
    boolean hasHistory;
    long nextNumber;

    /** Its newest ask's place in {@link Asks}. */
    int lastAsk;

    long segment;
    boolean startup;
    long dueUs;
    int missingChunks;
    boolean decided;

    /** The shards still to be asked in this round, a byte each and plus one. */
    long route;

    int awaitedShard = NO_SHARD;

    /** A source of this request goes silent then, leaving so many chunks to be found elsewhere. */
    long failsUs = NEVER;

    int failedChunks;

    /** Reviews that wait for an ask to their shard, oldest first; the failed lease; and suspects with their times. */
    private final long[] memory = new long[SUSPECTS_AT + SUSPECTS];

    private int reviews;

    Viewer(int own, Wire wire, long segment) {
        this.own = own;
        this.congestion = new Congestion(wire.alarm);
        this.pace = new AskPace(congestion, wire.random());
        this.nextNumber = wire.wallMs() * NUMBERS_PER_MS;
        this.segment = segment;
    }

    long askDueUs(long nowUs) {
        return pace.dueUs() + (awaitedShard == NO_SHARD ? 0 : congestion.graceUs(nowUs));
    }

    /** Forgets the last trial. */
    void reset() {
        reviews = 0;
        missingChunks = 0;
        failsUs = NEVER;
    }

    boolean isSuspect(int shard, long nowUs) {
        for (int at = SUSPECTS_AT; at < memory.length; at++) {
            if ((memory[at] & 0xff) == shard && memory[at] >>> 8 > nowUs) {
                return true;
            }
        }
        return false;
    }

    void suspect(int shard, long nowUs) {
        clear(shard);
        int oldest = SUSPECTS_AT;
        for (int at = SUSPECTS_AT; at < memory.length; at++) {
            oldest = memory[at] < memory[oldest] ? at : oldest;
        }
        memory[oldest] = (nowUs + Route.SUSPECT_US) << 8 | shard;
    }

    void clear(int shard) {
        for (int at = SUSPECTS_AT; at < memory.length; at++) {
            if ((memory[at] & 0xff) == shard) {
                memory[at] = 0;
            }
        }
    }

    /** Keeps praise for a later ask. The oldest makes room. */
    void praise(int shard, long box, int number, long mint, float bytesPerS) {
        if (reviews == Sizes.MAX_REVIEWS) {
            drop(0);
        }
        note(reviews++, shard, box, number, mint, bytesPerS);
    }

    /** Moves the reviews that are for this shard into the ask. */
    void writeReviews(int shard, AskEncoder ask) {
        int due = 0;
        for (int note = 0; note < reviews; note++) {
            due += shardOf(note) == shard ? 1 : 0;
        }
        AskEncoder.ReviewsEncoder group = ask.reviewsCount(due);
        for (int note = reviews - 1; note >= 0; note--) {
            if (shardOf(note) == shard) {
                write(note, Outcome.DELIVERED, group.next().review());
                drop(note);
            }
        }
    }

    void noteFailed(int shard, long box, int number, long mint) {
        note(FAILED_NOTE, shard, box, number, mint, 0);
    }

    long failedBox() {
        return memory[FAILED_NOTE * NOTE_LONGS];
    }

    /** Returns the shard that it is for. */
    int writeFailed(ReviewEncoder into) {
        write(FAILED_NOTE, Outcome.SILENT, into);
        return shardOf(FAILED_NOTE);
    }

    /** The speed gives up its last eight bits to the shard. */
    private void note(int note, int shard, long box, int number, long mint, float bytesPerS) {
        memory[note * NOTE_LONGS] = box;
        memory[note * NOTE_LONGS + 1] = mint;
        memory[note * NOTE_LONGS + 2] = (long) number << 32 | Float.floatToIntBits(bytesPerS) & 0xffffff00L | shard;
    }

    private int shardOf(int note) {
        return (int) memory[note * NOTE_LONGS + 2] & 0xff;
    }

    private void write(int note, Outcome outcome, ReviewEncoder into) {
        long rest = memory[note * NOTE_LONGS + 2];
        into.box(memory[note * NOTE_LONGS])
                .mint(memory[note * NOTE_LONGS + 1])
                .number((int) (rest >>> 32))
                .outcome(outcome)
                .bytesPerS(Float.intBitsToFloat((int) rest & ~0xff));
    }

    private void drop(int note) {
        System.arraycopy(memory, (note + 1) * NOTE_LONGS, memory, note * NOTE_LONGS, (--reviews - note) * NOTE_LONGS);
    }
}
