package hearthcast.core.scheduler;

/** A box as its shard knows it. Each group of fields is written by the one class that its comment names. */
final class Member {
    private static final int[] NO_BOOKINGS = {};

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
    long cacheBytes;
    float advertisedBytesPerS;
    float stays = 1;
    float uptimeS;
    float departuresPerDay;
    float habit;

    /** The box's clock, less the shard's. It errs low. */
    long clockLeadUs;

    /** When the habits were sampled, or -1 once the predictor has learned how that turned out. */
    long sampledUs = -1;

    // Bookings
    int[] bookings = NO_BOOKINGS;
    int bookingCount;
    int nextGrant;
    float bookedBytesPerS;

    // Reputation
    float bytesPerS;
    float trust = 1;
    long lastReviewer;

    /** Bit n is set while the grant n before the latest has had no verdict. */
    long unreviewed;

    // RollCall
    boolean doubted;
    long calledUs;

    // ShelfIndex
    long digest;
    int shelves;
    int stockSequence;
    int lastListed;
    long usedBytes;
    int fillingShelf;
    long fillingUntilUs;

    // Swarm
    int relays;

    Member(long id, int index) {
        this.id = id;
        this.index = index;
    }

    /** The share of its time that is booked. */
    float load() {
        return bookedBytesPerS / bytesPerS;
    }
}
