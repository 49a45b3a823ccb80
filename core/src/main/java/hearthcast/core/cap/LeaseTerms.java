package hearthcast.core.cap;

/**
 * What origins can grant each other without control.
 *
 * @param origins a bit for each, by index
 * @param quorum how many of them, the holder included, make a lease
 * @param evenBytesPerS the share of each when none is absent
 */
public record LeaseTerms(long origins, int quorum, long evenBytesPerS) {
    public static final LeaseTerms NONE = new LeaseTerms(0, 0, 0);

    /** Half is enough, since it takes more than half to end a lease. So either of two origins needs nobody. */
    public static LeaseTerms among(long origins, long bytesPerS) {
        int count = Long.bitCount(origins);
        return new LeaseTerms(origins, Math.ceilDiv(count, 2), bytesPerS / Math.max(1, count));
    }

    /** What to assume of an origin that may be acting on these terms or on the others. */
    public LeaseTerms or(LeaseTerms others) {
        if (equals(NONE) || others.equals(NONE)) {
            return equals(NONE) ? others : this;
        }
        return new LeaseTerms(
                origins | others.origins,
                Math.min(quorum, others.quorum),
                Math.min(evenBytesPerS, others.evenBytesPerS));
    }

    /** The terms for a surplus, which is more than the even share. They differ if half is enough for that. */
    public LeaseTerms forSurplus() {
        return new LeaseTerms(origins, Long.bitCount(origins) / 2 + 1, evenBytesPerS);
    }

    /** The same as {@link #or} for those, under which an origin keeps its even share. */
    public LeaseTerms orForSurplus(LeaseTerms others) {
        LeaseTerms either = or(others);
        return new LeaseTerms(either.origins, either.quorum, Math.max(evenBytesPerS, others.evenBytesPerS));
    }

    /** Whether too few are left to make a lease, once these refuse. */
    public boolean failWithout(long refusing) {
        return Long.bitCount(origins & ~refusing) < quorum;
    }
}
