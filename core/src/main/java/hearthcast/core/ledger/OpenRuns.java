package hearthcast.core.ledger;

import hearthcast.core.auth.Receipt;
import hearthcast.core.auth.Run;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * The runs that may still bring a box receipts. Sending a receipt moves the ledger's memory up to its grant, so it must
 * wait while that would leave such a run behind.
 */
final class OpenRuns {
    private static final class Open {
        final long term;
        final int grant;
        long untilUs;
        int lastSent = -1;

        Open(long term, int grant) {
            this.term = term;
            this.grant = grant;
        }

        boolean is(long otherTerm, int otherGrant) {
            return term == otherTerm && grant == otherGrant;
        }
    }

    private final List<Open> open = new ArrayList<>(0);

    /** For each start of the box, a receipt of the highest grant that was sent. */
    private final List<Receipt> furthest = new ArrayList<>(1);

    /** Whether a ledger that has been sent this receipt has forgotten the grant. */
    private static boolean isForgotten(long term, int grant, Receipt sent) {
        return term == sent.term()
                ? Run.grant(sent.number()) - grant >= Credited.GRANTS
                : term < sent.term() && TermIds.start(term) == TermIds.start(sent.term());
    }

    boolean expect(long term, int grant, long untilUs, long nowUs) {
        if (furthest.stream().anyMatch(sent -> isForgotten(term, grant, sent))) {
            return false;
        }
        expire(nowUs);
        Open run = open.stream().filter(each -> each.is(term, grant)).findAny().orElse(null);
        if (run == null) {
            run = new Open(term, grant);
            open.add(run);
        }
        run.untilUs = untilUs;
        return true;
    }

    void end(long term, int grant, long nowUs) {
        open.stream().filter(run -> run.is(term, grant)).forEach(run -> run.untilUs = Math.min(run.untilUs, nowUs));
    }

    /** A run's last proof may come a little after its end, and then has to ripen. */
    void expire(long nowUs) {
        open.removeIf(run -> nowUs - run.untilUs >= 2 * Backlog.RIPE_US);
    }

    boolean holdBack(Receipt receipt) {
        return open.stream().anyMatch(run -> isForgotten(run.term, run.grant, receipt));
    }

    /** Whether a later lease of its run has been sent, so that the ledger would take this one for a repeat. */
    boolean isOvertaken(Receipt receipt) {
        int grant = Run.grant(receipt.number());
        return open.stream().anyMatch(run -> run.is(receipt.term(), grant) && run.lastSent > receipt.number());
    }

    void onSent(Receipt receipt) {
        int grant = Run.grant(receipt.number());
        open.stream().filter(run -> run.is(receipt.term(), grant)).forEach(run -> run.lastSent = receipt.number());
        Predicate<Receipt> ofSameStart = sent -> TermIds.start(sent.term()) == TermIds.start(receipt.term());
        furthest.removeIf(ofSameStart.and(sent -> Backlog.LEASE_ORDER.compare(sent, receipt) < 0));
        if (furthest.stream().noneMatch(ofSameStart)) {
            furthest.add(receipt);
        }
    }
}
