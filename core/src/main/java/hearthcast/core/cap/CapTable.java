package hearthcast.core.cap;

import java.util.List;
import java.util.Map;

/**
 * What one version of the directory says of the origins' shares, and who can grant a lease on one.
 *
 * @param <S> a server
 * @param holdings by index, those of retired origins too
 * @param termsVersion the directory in which the terms, the cap or the grantors last changed
 * @param settled whether every origin has pledged since, and nobody else holds any of the origins' part
 * @param origins those that are not retired, by index
 * @param witnesses the schedulers and ledger replicas
 */
public record CapTable<S>(
        List<Holding> holdings,
        LeaseTerms terms,
        long termsVersion,
        boolean settled,
        Map<Integer, S> origins,
        List<S> controls,
        List<S> witnesses) {
    /**
     * One origin's share.
     *
     * @param cutInVersion 0, or the version that the origin must be shown to keep to before more of the cap is free
     * @param surplus the loosest terms on which it may hold one, or none unless waiting that out would free some of the cap
     */
    public record Holding(long grantedBytesPerS, long cutInVersion, Tenure tenure, LeaseTerms surplus) {
        public Holding(long grantedBytesPerS, long cutInVersion, Tenure tenure) {
            this(grantedBytesPerS, cutInVersion, tenure, LeaseTerms.NONE);
        }
    }

    /** A cluster with one origin. */
    public static <S> CapTable<S> ofOne(S origin, long bytesPerS) {
        List<Holding> whole = List.of(new Holding(bytesPerS, 0, Tenure.FIXED));
        return new CapTable<>(whole, LeaseTerms.among(1, bytesPerS), 0, false, Map.of(0, origin), List.of(), List.of());
    }

    /** What a grantor with this version answers. Nothing, for an index that is not listed. */
    public long grantedBytesPerS(int origin) {
        return origins.containsKey(origin) ? holdings.get(origin).grantedBytesPerS : 0;
    }

    /** A lone origin has nothing to pledge, unless there were more. */
    public boolean awaitsPledge(int origin) {
        Tenure tenure = tenure(origin);
        return origins.containsKey(origin)
                && tenure.pledgedInVersion() < termsVersion
                && (origins.size() > 1 || !tenure.terms().equals(LeaseTerms.NONE));
    }

    Tenure tenure(int origin) {
        return origin >= 0 && origin < holdings.size() ? holdings.get(origin).tenure : Tenure.FIXED;
    }

    static int most(List<?> servers) {
        return servers.size() / 2 + 1;
    }
}
