package hearthcast.lab.check;

import hearthcast.lab.record.Ids;
import hearthcast.lab.record.ProofStep;
import hearthcast.lab.report.Findings;
import hearthcast.lab.report.Promise;
import hearthcast.protocol.auth.Run;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Promise 4 lease by lease, for a share of the boxes: no two acknowledged receipts cover one lease, none is for more than its
 * holder proved, and no box drops a total. {@link CreditRule} holds the balances to those receipts. Rows come in any order.
 */
final class GrantRule {
    interface LostWrites {
        boolean include(long box, long atUs);
    }

    record Step(long lease, long box, long term, int number, ProofStep kind, long bytes, long atUs) {
        long grant() {
            return Ids.lease(box, term, Run.number(Run.grant(number), 0));
        }

        long bit() {
            return 1L << Run.index(number);
        }
    }

    private final Findings findings;
    private final Naming naming;

    // For each grant, a bit for the last lease of each such receipt.
    private final Long2LongHashMap ackedAlone = new Long2LongHashMap(0);
    private final Long2LongHashMap ackedTotals = new Long2LongHashMap(0);
    private final Long2LongHashMap keptTotals = new Long2LongHashMap(0);

    private final Long2LongHashMap provedBytes = new Long2LongHashMap(0);
    private final Long2ObjectHashMap<Step> longestHeld = new Long2ObjectHashMap<>();
    private final List<Step> unjudged = new ArrayList<>();

    GrantRule(Findings findings, Naming naming) {
        this.naming = naming;
        this.findings = findings;
    }

    void add(Step step) {
        long grant = step.grant();
        switch (step.kind) {
            case PROVED -> {
                if (step.bytes > 0) {
                    provedBytes.put(grant + Run.index(step.number), step.bytes);
                }
            }
            case TOTAL_HELD -> longestHeld.merge(grant, step, (one, other) -> one.number > other.number ? one : other);
            case TOTAL_KEPT -> keptTotals.put(grant, keptTotals.get(grant) | step.bit());
            case TOTAL_ACKED, ACKED -> {
                Long2LongHashMap acked = step.kind == ProofStep.ACKED ? ackedAlone : ackedTotals;
                if ((acked.put(grant, acked.get(grant) | step.bit()) & step.bit()) == 0) {
                    unjudged.add(step);
                }
            }
        }
    }

    /** Keeps only a few bits of each. Their proofs must have arrived, as they have if rows come in the order of time. */
    void judgeAcknowledged() {
        unjudged.forEach(this::judge);
        unjudged.clear();
        longestHeld.values().removeIf(held -> keptTotals.get(held.grant()) >>> Run.index(held.number) != 0);
    }

    void finish(LostWrites lost) {
        judgeAcknowledged();
        longestHeld.values().stream()
                .filter(held -> !lost.include(held.box, held.atUs))
                .forEach(held -> violate(held, "was dropped before it was sent"));
    }

    private void judge(Step acked) {
        long grant = acked.grant();
        long totals = ackedTotals.get(grant);
        if (Long.bitCount(totals) > 1 || (totals != 0 && (ackedAlone.get(grant) & (totals | (totals - 1))) != 0)) {
            violate(acked, "is of a grant in which a lease was acknowledged twice");
            return;
        }
        int last = Run.index(acked.number);
        long proved = 0;
        for (int index = acked.kind == ProofStep.ACKED ? last : 0; index <= last; index++) {
            proved += provedBytes.remove(grant + index);
        }
        if (acked.bytes > proved) {
            violate(acked, "was acknowledged for " + acked.bytes + " bytes, but its holder proved " + proved);
        }
    }

    private void violate(Step step, String what) {
        findings.add(
                Promise.CREDIT,
                step.atUs,
                () -> "box %s's receipt for lease %s %s"
                        .formatted(naming.box().apply(step.box), naming.lease().apply(step.lease), what));
    }
}
