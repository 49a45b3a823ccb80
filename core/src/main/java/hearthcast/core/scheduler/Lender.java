package hearthcast.core.scheduler;

/** A box as its shard knows it. {@link Slots} alone changes the leases; {@link Roster} scores the rest. */
final class Lender {
    static final int LONGS_PER_SLOT = 2;

    final long id;
    final int index;
    long address;
    int epoch;

    long term;
    /** On the shard's clock, and never later than the box's own idea of it. */
    long termEndUs;
    /** The box's clock read at least {@code boxClockUs} when the shard's read {@code heardUs}. */
    long boxClockUs;

    long heardUs;

    /** For each slot: when its lease ends, or 0; then the lease's number and its holder's tally. */
    long[] slots = new long[0];

    int leased;
    int nextNumber;

    /** Bit n is set while the lease made n before the latest has had no review. */
    long unreviewed;

    float advertisedBytesPerS;
    float bytesPerS;
    /** The speed in ordinary times, to which {@code bytesPerS} returns after a general slowdown. */
    float usualBytesPerS;

    float trust = 1;
    long lastAccuser;
    boolean doubted;

    float stays = 1;
    float uptimeS;
    float departuresPerDay;
    float habit;
    /** When the three above were sampled, or -1 once the predictor has learned how that turned out. */
    long sampledUs = -1;

    long digest;
    int shelves;
    int stockSequence;
    int lastListed;
    long cacheBytes;
    long usedBytes;
    long fillingUntilUs;
    int fillingShelf;
    int relays;

    Lender(long id, int index) {
        this.id = id;
        this.index = index;
    }

    int slotCount() {
        return slots.length / LONGS_PER_SLOT;
    }

    /** The speed that one more upload would get. */
    float nextBytesPerS() {
        return bytesPerS / (leased + 1);
    }
}
