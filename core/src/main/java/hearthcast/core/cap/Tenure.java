package hearthcast.core.cap;

/**
 * How an origin holds its share, as control records it.
 *
 * @param terms the loosest that it may be acting on
 * @param pledgedInVersion of the terms under which it last undertook to send only under a lease. While this is 0, as for
 *     an origin of 0.4.0, its share is fixed: no lease can be waited out.
 * @param retiredAt its address, once the directory no longer lists it
 */
public record Tenure(Presence presence, LeaseTerms terms, long pledgedInVersion, String retiredAt) {
    public static final Tenure FIXED = new Tenure(Presence.PRESENT, LeaseTerms.NONE, 0, "");

    /** Only those present are given a share. */
    public enum Presence {
        PRESENT,
        ABSENT,
        RETIRED,
        /** Retired, with the operator's word that it no longer runs. */
        STOPPED
    }

    public boolean retired() {
        return presence == Presence.RETIRED || presence == Presence.STOPPED;
    }

    /** Whether the other origins can no longer keep it sending, once these refuse. */
    public boolean endsWithout(long refusing) {
        return presence == Presence.STOPPED || (pledgedInVersion > 0 && terms.failWithout(refusing));
    }

    public Tenure with(Presence next) {
        return new Tenure(next, terms, pledgedInVersion, retiredAt);
    }

    public Tenure retiredAt(String address) {
        return new Tenure(Presence.RETIRED, terms, pledgedInVersion, address);
    }

    public Tenure pledged(LeaseTerms to, long version) {
        return new Tenure(presence, to, version, retiredAt);
    }

    /** For whatever process takes its place. */
    public Tenure handedOver() {
        return FIXED.pledged(terms, 0);
    }

    /** Given that either record may be the true one. */
    public Tenure or(Tenure other) {
        return (presence.compareTo(other.presence) >= 0 ? this : other).pledged(terms.or(other.terms), 0);
    }
}
