package hearthcast.core.cap;

import hearthcast.core.cap.Tenure.Presence;
import hearthcast.protocol.Times;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * The part of control's leader in {@link ShareLease leases}: which origins are absent, and when one that has not confirmed
 * a cut can no longer be using more.
 *
 * <p>That is so once no quorum could grant it more, and the longest lease has then been waited out. Witnesses must know
 * of the cut first, since only from then on can no grantor come back from an old disk without it. Nothing is stored, so a
 * new leader starts every wait again. One thread at a time may use an instance.
 *
 * @param <S> a server
 */
public final class ShareWarden<S> {
    /** Three renewals. A quick restart should move nothing. */
    private static final long ABSENT_US = 3 * ShareLease.RENEW_US;

    /** Much less, so that origins which fall silent together do not count as present for each other. */
    private static final long PRESENT_US = ABSENT_US / 2;

    /** Which version of the directory does this server have? */
    public record Inquiry<S>(S server, long cutInVersion) {}

    /**
     * What to commit, and whom to ask.
     *
     * @param expired for each such origin, the version that it now keeps to perforce
     * @param lapsed the same for each that may still send its even share
     */
    public record Findings<S>(
            List<Integer> absent,
            List<Integer> back,
            Map<Integer, Long> expired,
            Map<Integer, Long> lapsed,
            List<Inquiry<S>> inquiries) {
        public boolean changeShares() {
            return !absent.isEmpty() || !back.isEmpty() || !expired.isEmpty() || !lapsed.isEmpty();
        }
    }

    private static final class Cut<S> {
        final Set<S> knowing = new HashSet<>();
        final Map<Integer, Long> fencedUs = new HashMap<>();
        final Map<Integer, Long> surplusFencedUs = new HashMap<>();

        boolean isKnownToMost(List<S> servers) {
            return servers.stream().filter(knowing::contains).count() >= CapTable.most(servers);
        }
    }

    private final long startedUs;
    private final Map<Integer, Long> heardUs = new HashMap<>();
    private final Map<Integer, ShareLease.Footing> footings = new HashMap<>();

    /** Since when each has been present without a break. After a break in control's own hearing, they return one by one. */
    private final Map<Integer, Long> presentSinceUs = new HashMap<>();

    private final Map<Long, Cut<S>> cuts = new TreeMap<>();

    private Set<Integer> heldBack = Set.of();

    public ShareWarden(long nowUs) {
        startedUs = nowUs;
    }

    public void onRenewal(int origin, ShareLease.Footing footing, long nowUs) {
        if (footing == ShareLease.Footing.DEAF) {
            return;
        }
        footings.put(origin, footing);
        if (!isPresent(origin, nowUs)) {
            presentSinceUs.put(origin, nowUs);
        }
        heardUs.put(origin, nowUs);
    }

    /** These count as standing back, whatever they say themselves. */
    public void holdBack(Set<Integer> origins) {
        heldBack = origins;
    }

    public void onVersion(Inquiry<S> inquiry, long version) {
        Cut<S> cut = cuts.get(inquiry.cutInVersion);
        if (cut != null && version >= inquiry.cutInVersion) {
            cut.knowing.add(inquiry.server);
        }
    }

    /** Call it about twice a second. It repeats a finding until the table shows it. */
    public Findings<S> poll(CapTable<S> table, long nowUs) {
        long stopped = bits(table, origin -> table.tenure(origin).presence() == Presence.STOPPED);
        long steady = bits(
                table,
                origin -> isPresent(origin, nowUs) && nowUs - presentSinceUs.getOrDefault(origin, nowUs) > PRESENT_US);
        Findings<S> findings = new Findings<>(
                new ArrayList<>(), new ArrayList<>(), new TreeMap<>(), new TreeMap<>(), new ArrayList<>());
        Set<Long> awaited = new HashSet<>();
        for (int origin = 0; origin < table.holdings().size(); origin++) {
            Tenure tenure = table.tenure(origin);
            ShareLease.Footing footing = isPresent(origin, nowUs) ? footings.get(origin) : ShareLease.Footing.DEAF;
            footing = heldBack.contains(origin) ? ShareLease.Footing.STANDING_BACK : footing;
            boolean isGone =
                    nowUs - heardUs.getOrDefault(origin, startedUs) > ABSENT_US && tenure.endsWithout(steady | stopped);
            if (tenure.presence() == Presence.ABSENT && footing == ShareLease.Footing.RETURNING) {
                findings.back.add(origin);
            } else if (tenure.presence() == Presence.PRESENT
                    && (isGone || footing == ShareLease.Footing.STANDING_BACK)) {
                findings.absent.add(origin);
            }
            long version = table.holdings().get(origin).cutInVersion();
            if (version > 0) {
                awaited.add(version);
                Cut<S> cut = cuts.computeIfAbsent(version, _ -> new Cut<>());
                long refusing = stopped
                        | bits(
                                table,
                                other -> cut.knowing.contains(table.origins().get(other)));
                boolean isKnown = cut.isKnownToMost(table.witnesses()) && cut.isKnownToMost(table.controls());
                if (isKnown && tenure.endsWithout(refusing) && isOutlasted(cut.fencedUs, origin, nowUs)) {
                    findings.expired.put(origin, version);
                }
                if (isKnown
                        && table.holdings().get(origin).surplus().failWithout(refusing)
                        && isOutlasted(cut.surplusFencedUs, origin, nowUs)) {
                    findings.lapsed.put(origin, version);
                }
            }
        }
        cuts.keySet().retainAll(awaited);
        cuts.forEach((version, cut) -> (cut.isKnownToMost(table.witnesses())
                        ? Stream.concat(table.controls().stream(), table.origins().values().stream())
                        : table.witnesses().stream())
                .filter(server -> !cut.knowing.contains(server))
                .forEach(server -> findings.inquiries.add(new Inquiry<>(server, version))));
        return findings;
    }

    private boolean isPresent(int origin, long nowUs) {
        return nowUs - heardUs.getOrDefault(origin, Times.LONG_AGO) < PRESENT_US;
    }

    private static boolean isOutlasted(Map<Integer, Long> fencedUs, int origin, long nowUs) {
        return nowUs - fencedUs.computeIfAbsent(origin, _ -> nowUs) >= ShareLease.OUTLASTED_US;
    }

    private long bits(CapTable<S> table, IntPredicate chosen) {
        return IntStream.range(0, table.holdings().size())
                .filter(chosen)
                .mapToLong(origin -> 1L << origin)
                .sum();
    }
}
