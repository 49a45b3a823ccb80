package hearthcast.lab.collusion;

import hearthcast.lab.scenario.Collusion;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.GrantNumbers;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Proof;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Sizes;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongPredicate;

/**
 * What a cheating holder signs for. It keeps back the true proofs of its accomplices' grants, and makes one receipt for each near its
 * end. Bytes that it diverts are still fetched from other boxes, so that an accomplice's real uplink does not limit the gain.
 */
final class Counterfeiter {
    private static final long SIGNED_AFTER_US = Sizes.GRANT_LIFE_US - 5_000_000;

    /** A grant on an accomplice. */
    private static final class Deal {
        final Grant grant;
        final long sinceUs;
        long movedBytes;

        Deal(Grant grant, long sinceUs) {
            this.grant = grant;
            this.sinceUs = sinceUs;
        }

        int lastLease() {
            return GrantNumbers.number(grant.number(), GrantNumbers.leases(grant.mint()) - 1);
        }

        long worth() {
            return Math.min(Integer.MAX_VALUE, GrantNumbers.totalBytes(grant.mint(), lastLease()));
        }
    }

    private final Collusion plan;
    private final Credentials me;
    private final LongPredicate accomplices;
    private final Map<Long, Grant> grantsByMint = new HashMap<>();
    private final List<Deal> deals = new ArrayList<>();
    private long signedBytes;
    private boolean isOver;

    Counterfeiter(Collusion plan, Credentials me, LongPredicate accomplices) {
        this.plan = plan;
        this.me = me;
        this.accomplices = accomplices;
    }

    boolean isAccomplice(long box) {
        return accomplices.test(box);
    }

    void onAnswer(AnswerDecoder answer, long nowUs) {
        for (AnswerDecoder.GrantsDecoder each : answer.grants()) {
            Grant grant = new Grant(
                    each.box(),
                    each.term(),
                    each.number(),
                    me.id(),
                    me.epoch(),
                    answer.segment(),
                    each.startByUs(),
                    answer.lifeUs(),
                    each.mint());
            if (!isOver && grantsByMint.put(grant.mint(), grant) == null && isAccomplice(grant.box())) {
                deals.add(new Deal(grant, nowUs));
            }
        }
    }

    List<Grant> openGrants() {
        return deals.stream().map(deal -> deal.grant).toList();
    }

    List<Receipt> sign(long nowUs, boolean all) {
        isOver = all;
        List<Receipt> receipts = new ArrayList<>();
        while (!deals.isEmpty() && (all || nowUs - deals.getFirst().sinceUs >= SIGNED_AFTER_US)) {
            Deal deal = deals.removeFirst();
            Grant grant = deal.grant;
            int bytes = amount(deal, nowUs);
            signedBytes += bytes - deal.movedBytes;
            long proof = new Mac().use(me.key()).totalProof(grant.mint(), deal.lastLease(), bytes);
            if (bytes > 0) {
                receipts.add(new Receipt(
                        grant.box(),
                        grant.term(),
                        deal.lastLease(),
                        me.id(),
                        me.epoch(),
                        bytes,
                        grant.mint(),
                        proof,
                        Receipt.TOTAL));
            }
        }
        return receipts;
    }

    Transport watch(Transport real) {
        return segment -> new TappedAssembly(real.assemble(segment), this::onProof);
    }

    private int amount(Deal deal, long nowUs) {
        double moved = (double) deal.movedBytes;
        double wished = Math.max(plan.padding() * moved, plan.grantShare() * (double) deal.worth());
        double room = Math.max(0, (double) plan.mostBytesPerS() * (double) nowUs / 1e6 - (double) signedBytes);
        return (int) Math.min((double) deal.worth(), Math.min(wished, moved + room));
    }

    /** Returns what the box is handed. */
    private Proof onProof(Ticket lease, Proof proof) {
        signedBytes += proof.bytes();
        Grant grant = grantsByMint.get(lease.mint());
        Optional<Deal> earner = deals.stream()
                .filter(deal -> grant != null
                        && (plan.diverts() ? deal.grant.segment() == grant.segment() : deal.grant.equals(grant)))
                .min(Comparator.comparingLong(deal -> deal.movedBytes));
        earner.ifPresent(deal -> deal.movedBytes += proof.bytes());
        if (earner.isPresent() || (grant != null && isAccomplice(grant.box()))) {
            return Proof.NONE;
        }
        return plan.frames() && proof.bytes() > 0 ? inflated(lease) : proof;
    }

    private Proof inflated(Ticket lease) {
        Mac mac = new Mac().use(me.key());
        int bytes = (int) GrantNumbers.leaseBytes(lease.mint());
        int total = (int) Math.min(Integer.MAX_VALUE, GrantNumbers.totalBytes(lease.mint(), lease.number()));
        return new Proof(
                bytes,
                mac.proof(lease.mint(), lease.number(), bytes),
                total,
                mac.totalProof(lease.mint(), lease.number(), total));
    }
}
