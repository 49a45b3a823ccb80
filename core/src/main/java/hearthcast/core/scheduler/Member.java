package hearthcast.core.scheduler;

import hearthcast.protocol.Times;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A box as its shard knows it. Each group of fields is written by the one class that its comment names. */
final class Member {
    static final long NO_TERM = -1;

    final long id;
    final int index;

    // Registry
    final Candidates candidates = new Candidates();
    int epoch;
    long term;
    long joinStampUs;
    int slots;
    long heardUs;
    int beatUs;
    boolean left;
    long challengedUs = Long.MIN_VALUE / 2;
    long cacheBytes;
    boolean takesCuts;
    float advertisedBytesPerS;
    float stays = 1;
    float uptimeS;
    float departuresPerDay;
    float habit;
    float awayAtPeak;

    /** The box's clock, less the shard's. It errs low. */
    long clockLeadUs;

    /** When the habits were sampled, or -1 once the predictor has learned how that turned out. */
    long sampledUs = -1;

    /** The share of its slots that was in use at its last beat. */
    float load;

    // Roster
    boolean wasUsable;
    float wereBusySlots;

    // Isp
    /** Null if it may not lend. */
    @Nullable
    Isp isp;

    int placeInIsp;

    // Registry, and then Answers
    int grants;
    int nextGrant;

    // Porters
    boolean knowsTips;

    /** The address at which it is lodged, or 0 if the shard has to send its notices. */
    long porter;

    @Nullable
    Member offeredPorter;

    int beatsWithoutPorter;

    // Reputation
    float bytesPerS;
    float trust = 1;
    long lastReviewer;

    /** Bit n is set while the grant n before the latest has had no verdict. */
    long unreviewed;

    /** The same for wrong bytes, which may follow any other verdict. */
    long unaccused;

    /** The same for the count of connections, which waits for a verdict that is final. */
    long uncounted;

    // RollCall
    boolean doubted;
    long calledUs = Times.LONG_AGO;

    /** The term in which it has just missed a call, so that being heard does not end the doubt. */
    long restsInTerm = NO_TERM;

    /** Whether it had been late before that too. */
    boolean isLate;

    // ShelfIndex
    long digest;
    int shelves;
    int stockSequence;
    int lastListed;
    int list;
    long pagesHeard;
    long usedBytes;
    int fillingShelf;
    long fillingUntilUs;

    // Rationer
    Rationer.@Nullable Claim claim;

    /** About the least that any of its cells is worth for each byte, or 0 until one has been looked at. */
    double cheapest;

    // Crowds
    List<Carried> copies = List.of();
    int relays;
    long roomBytes;
    long stalledUs = Times.LONG_AGO;

    Member(long id, int index) {
        this.id = id;
        this.index = index;
    }

    /** Reads a field in each of its cache lines, given that the JVM lays fields out by size and then in order. */
    long peek() {
        return id + porter + pagesHeard + slots + shelves + (isp == null ? 0 : 1);
    }

    /** Whether the operator lets it be a source, a relay or a porter: it is not marked, suspended or revoked. */
    boolean mayLend() {
        return isp != null;
    }
}
