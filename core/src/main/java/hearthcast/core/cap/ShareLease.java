package hearthcast.core.cap;

import hearthcast.protocol.Times;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An origin's lease on its share of the cap. It starts with none.
 *
 * <p>A grantor only says what share its own directory gives the origin, and so has nothing to forget. The origin may send
 * what a quorum has said, for {@link #LEASE_US} from when it asked. A quorum is most of control, or failing that half of
 * the origins, or failing that most witnesses. The {@link ShareWarden} moves a share only after a lease's length in which
 * none of the three could have granted it.
 *
 * <p>Half of the origins can grant only an even share. A <em>surplus</em> takes more than half, so that it can be waited out when the
 * half that has it is lost. One of two thus needs a lease on its surplus alone.
 *
 * <p>Control can stop while a share is on its way, which would leave it unused. So all origins together may make a
 * <em>pact</em>: each promises to keep to an even share for a while, and the one that asked may then use as much.
 *
 * <p>The clock must count the time for which the machine was suspended. One thread at a time may use an instance.
 *
 * @param <S> a server
 */
public final class ShareLease<S> {
    /** Outlasts two lost renewals, and lets a dead origin's share move within 30 s although control must first elect. */
    public static final long LEASE_US = 8_000_000;

    /** By when a lease has ended on any clock, and what was sent under it has left the second over which the cap is judged. */
    public static final long OUTLASTED_US = LEASE_US + 1_500_000;

    static final long RENEW_US = 2_000_000;

    /** How long one kind of grantor has before the next is asked too. The last still has 3 s of the lease to answer. */
    private static final long PATIENCE_US = 1_500_000;

    private static final long RETRY_US = 400_000;

    /** An origin that catches up sooner keeps its share, since each move leaves that unused for a few seconds. */
    private static final long STANDS_BACK_US = 4_000_000;

    /** In the order in which they are asked, which is that of their number. */
    public enum Grantors {
        CONTROL,
        ORIGINS,
        WITNESSES
    }

    /** What a renewal tells control of its origin. */
    public enum Footing {
        /** Control's answers do not reach it, so it might as well be absent. */
        DEAF,
        IN_TOUCH,
        /** It also knows that it is taken for absent, so this is no old message that has come late. */
        RETURNING,
        /** It takes no requests, so the others should have its share. */
        STANDING_BACK
    }

    /** A grantor's answer. If it agrees to a pact and was asked for a promise, it has made one. */
    public record Leave(long bytesPerS, boolean agrees) {}

    /** One question to several grantors. */
    public static final class Renewal<S> {
        private final Grantors kind;
        private final List<S> grantors;
        private final int quorum;
        private final CapTable<S> table;
        private final Footing footing;
        private final boolean binding;
        private final long askedUs;
        private final Map<S, Leave> answers = new HashMap<>();

        private Renewal(
                Grantors kind, List<S> grantors, CapTable<S> table, Footing footing, boolean binding, long askedUs) {
            this.kind = kind;
            this.grantors = grantors;
            this.quorum = kind == Grantors.ORIGINS ? Math.max(1, table.terms().quorum() - 1) : CapTable.most(grantors);
            this.table = table;
            this.footing = footing;
            this.binding = binding;
            this.askedUs = askedUs;
        }

        public List<S> grantors() {
            return grantors;
        }

        public long termsVersion() {
            return table.termsVersion();
        }

        public Footing footing() {
            return footing;
        }

        /** Whether it asks for the promises of a pact. */
        public boolean binding() {
            return binding;
        }

        private long granted() {
            LeaseTerms surplus = table.terms().forSurplus();
            return kind == Grantors.ORIGINS
                    ? Math.max(Math.min(grantedBy(quorum), surplus.evenBytesPerS()), grantedBy(surplus.quorum() - 1))
                    : grantedBy(quorum);
        }

        private long grantedBy(int count) {
            return answers.values().stream()
                    .map(Leave::bytesPerS)
                    .sorted(Comparator.reverseOrder())
                    .skip(count - 1L)
                    .findFirst()
                    .orElse(0L);
        }
    }

    private record Span(long bytesPerS, long untilUs, long termsVersion) {}

    private final int me;
    private final List<Span> leases = new ArrayList<>();
    private final List<Span> promises = new ArrayList<>();
    private final long[] askedUs = {Times.LONG_AGO, Times.LONG_AGO, Times.LONG_AGO};
    private CapTable<S> table;
    private Span pact = new Span(0, Times.LONG_AGO, 0);
    private long dueUs;
    private long controlAnsweredUs = Times.LONG_AGO;
    private long allAgreedUs = Times.LONG_AGO;
    private boolean lends;
    private long givesUpUs = Times.NEVER;

    /** The table must be one that control or most witnesses have vouched for since the start. */
    public ShareLease(int me, CapTable<S> table, long nowUs) {
        this.me = me;
        this.table = table;
        dueUs = nowUs;
        LeaseTerms pledged = table.tenure(me).terms();
        LeaseTerms loosest = pledged.or(table.terms());
        if (Long.bitCount(loosest.origins()) > 2) {
            // It may have made a promise just before it stopped, and so waits out the longest.
            boolean underOlderTerms = !pledged.equals(LeaseTerms.NONE) && table.awaitsPledge(me);
            promises.add(new Span(
                    loosest.evenBytesPerS(), nowUs + OUTLASTED_US, underOlderTerms ? -1 : table.termsVersion()));
        }
    }

    /** Takes a newer directory. */
    public void follow(CapTable<S> next, long nowUs) {
        if (unleased() > 0) {
            leases.add(new Span(Math.min(granted(), unleased()), nowUs + LEASE_US, table.termsVersion()));
        }
        if (next.grantedBytesPerS(me) > granted()) {
            dueUs = nowUs;
        }
        table = next;
    }

    /** Says whether the origin takes requests. It asks for no lost share back until it does. */
    public void lend(boolean on, long nowUs) {
        lends = on;
        givesUpUs = on ? Times.NEVER : Math.min(givesUpUs, nowUs + STANDS_BACK_US);
    }

    /** Whether it wants no share. */
    public boolean standsBack(long nowUs) {
        return nowUs >= givesUpUs;
    }

    /** What the origin may send at this moment. */
    public long bytesPerS(long nowUs) {
        long leased = unleased();
        for (Span lease : leases) {
            leased = nowUs < lease.untilUs ? Math.max(leased, lease.bytesPerS) : leased;
        }
        long usable = Math.min(granted(), leased);
        if (nowUs < pact.untilUs && pact.termsVersion == table.termsVersion()) {
            usable = Math.max(usable, pact.bytesPerS);
        }
        for (Span promise : promises) {
            usable = nowUs < promise.untilUs ? Math.min(usable, promise.bytesPerS) : usable;
        }
        return usable;
    }

    /** What it is sure to keep for so long, if its directory stays. A pact may take a surplus away at any moment. */
    public long lastingBytesPerS(long nowUs, long forUs) {
        return Math.min(table.terms().evenBytesPerS(), Math.min(bytesPerS(nowUs), bytesPerS(nowUs + forUs)));
    }

    /**
     * Whether it may tell control that it keeps to its table. Not while another origin may be sending under a pact on
     * older terms, since only what this one still holds covers that.
     */
    public boolean mayConfirm(long nowUs) {
        return promises.stream()
                .noneMatch(promise -> nowUs < promise.untilUs && promise.termsVersion != table.termsVersion());
    }

    /** The questions to send now. Call it several times a second. */
    public List<Renewal<S>> poll(long nowUs) {
        leases.removeIf(lease -> nowUs >= lease.untilUs);
        promises.removeIf(promise -> nowUs >= promise.untilUs);
        if (!table.origins().containsKey(me) || (needsNobody() && !isShort() && !standsBack(nowUs))) {
            dueUs = nowUs;
            return List.of();
        }
        List<Renewal<S>> renewals = new ArrayList<>();
        for (Grantors kind : Grantors.values()) {
            int turn = kind.ordinal();
            boolean isControl = kind == Grantors.CONTROL;
            // A replica of control may learn of a higher share a moment after the origin, so it is soon asked again.
            if (nowUs >= dueUs + turn * PATIENCE_US
                    && nowUs - askedUs[turn] >= (isControl && nowUs - dueUs < RENEW_US ? RETRY_US : RENEW_US)
                    && (isControl || !needsNobody())) {
                askedUs[turn] = nowUs;
                // Promises that make no pact would only hold the others back, so all must have agreed a moment ago.
                boolean binding = kind == Grantors.ORIGINS
                        && isShort()
                        && !standsBack(nowUs)
                        && nowUs - allAgreedUs < 3 * RENEW_US
                        && agree(table.termsVersion(), true, nowUs);
                renewals.add(new Renewal<>(kind, grantors(kind), table, footing(nowUs), binding, nowUs));
            }
        }
        return renewals;
    }

    /** An answer, however late or often it comes. */
    public void onLeave(Renewal<S> renewal, S grantor, Leave leave) {
        renewal.answers.put(grantor, leave);
        long untilUs = renewal.askedUs + LEASE_US;
        if (renewal.answers.size() >= renewal.quorum) {
            long bytesPerS = renewal.granted();
            leases.removeIf(lease -> lease.bytesPerS <= bytesPerS && lease.untilUs <= untilUs);
            leases.add(new Span(bytesPerS, untilUs, renewal.termsVersion()));
            boolean byControl = renewal.kind == Grantors.CONTROL;
            if (byControl) {
                controlAnsweredUs = Math.max(controlAnsweredUs, renewal.askedUs);
            }
            if (bytesPerS >= granted() && !(byControl && renewal.footing == Footing.DEAF)) {
                dueUs = Math.max(dueUs, renewal.askedUs + RENEW_US);
            }
        }
        if (renewal.kind == Grantors.ORIGINS
                && renewal.answers.size() == renewal.grantors.size()
                && renewal.answers.values().stream().allMatch(Leave::agrees)) {
            allAgreedUs = Math.max(allAgreedUs, renewal.askedUs);
            if (renewal.binding && untilUs > pact.untilUs) {
                // Control rounds the others' shares down, and may give out what is left over.
                long even = renewal.table.terms().evenBytesPerS() - renewal.grantors.size();
                pact = new Span(even, untilUs, renewal.termsVersion());
            }
        }
    }

    /** Answers another origin's renewal. */
    public Leave onRenewal(int origin, long termsVersion, boolean binding, long nowUs) {
        return new Leave(table.grantedBytesPerS(origin), agree(termsVersion, binding, nowUs));
    }

    private boolean agree(long termsVersion, boolean binding, long nowUs) {
        boolean agrees = table.settled() && termsVersion == table.termsVersion();
        if (agrees && binding) {
            long even = table.terms().evenBytesPerS();
            promises.removeIf(promise -> promise.termsVersion == termsVersion && promise.bytesPerS == even);
            promises.add(new Span(even, nowUs + OUTLASTED_US, termsVersion));
        }
        return agrees;
    }

    private List<S> grantors(Grantors kind) {
        return switch (kind) {
            case CONTROL -> table.controls();
            case WITNESSES -> table.witnesses();
            case ORIGINS ->
                table.origins().entrySet().stream()
                        .filter(origin -> origin.getKey() != me)
                        .map(Map.Entry::getValue)
                        .toList();
        };
    }

    private Footing footing(long nowUs) {
        if (nowUs - controlAnsweredUs > 2 * RENEW_US) {
            return Footing.DEAF;
        }
        if (standsBack(nowUs)) {
            return Footing.STANDING_BACK;
        }
        return lends && table.tenure(me).presence() == Tenure.Presence.ABSENT ? Footing.RETURNING : Footing.IN_TOUCH;
    }

    private long granted() {
        return table.grantedBytesPerS(me);
    }

    private boolean isShort() {
        return granted() < table.terms().evenBytesPerS();
    }

    private boolean needsNobody() {
        return table.terms().quorum() <= 1 && granted() <= unleased();
    }

    private long unleased() {
        return table.terms().quorum() <= 1 ? table.terms().evenBytesPerS() : 0;
    }
}
