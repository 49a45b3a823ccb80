package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.auth.Receipt;
import hearthcast.core.auth.Ticket;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.transfer.Honoured;
import hearthcast.core.transfer.Source;
import hearthcast.core.wire.HomeLink;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Honours each lease once, within the box's slots and until it expires, and turns proofs into receipts. */
final class Uploads implements Source {
    private final HomeLink link;
    private final Lending lending;
    private final Outbox outbox;
    private final LongPredicate holds;

    /** Every lease honoured that has not expired, so that none is honoured twice. */
    private final List<Honoured> honoured = new ArrayList<>(2);

    private int active;

    Uploads(HomeLink link, Lending lending, Outbox outbox, LongPredicate holds) {
        this.link = link;
        this.lending = lending;
        this.outbox = outbox;
        this.holds = holds;
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        expire();
        HomeCounter objection = objection(ticket, first, end);
        if (objection != null) {
            link.counters().increment(objection);
            return null;
        }
        lending.onLease();
        link.counters().increment(HomeCounter.UPLOADS);
        Honoured upload = new Slot(ticket, cutOff);
        honoured.add(upload);
        active++;
        link.env().wakeAt(ticket.expiresUs());
        return upload;
    }

    void onWake() {
        expire();
        for (Honoured upload : honoured) {
            if (!upload.hasEnded()) {
                link.env().wakeAt(upload.ticket().expiresUs());
            }
        }
    }

    private @Nullable HomeCounter objection(Ticket ticket, int first, int end) {

        if (ticket.box() != link.me().id() || !ticket.isSealed(link.mac()) || !ticket.covers(first, end)) {
            return HomeCounter.LEASES_FORGED;
        }
        if (ticket.term() != lending.term() || link.nowUs() >= ticket.expiresUs() || wasHonoured(ticket)) {
            return HomeCounter.LEASES_STALE;
        }
        if (active >= lending.offer().slots()) {
            return HomeCounter.LEASES_OVER_SLOTS;
        }
        return holds.test(ticket.segment()) ? null : HomeCounter.LEASES_NOT_HELD;
    }

    private boolean wasHonoured(Ticket ticket) {
        for (Honoured upload : honoured) {
            if (upload.ticket().number() == ticket.number() && upload.ticket().term() == ticket.term()) {
                return true;
            }
        }
        return false;
    }

    private void expire() {
        long now = link.nowUs();
        for (int i = honoured.size() - 1; i >= 0; i--) {
            Honoured upload = honoured.get(i);
            if (now >= upload.ticket().expiresUs()) {
                honoured.remove(i);
                if (upload.cutOff()) {
                    link.counters().increment(HomeCounter.UPLOADS_CUT_OFF);
                }
            }
        }
    }

    /** An upload, which holds one of the box's slots until it ends. */
    private final class Slot extends Honoured {
        Slot(Ticket ticket, Runnable cutOff) {
            super(ticket, cutOff);
        }

        @Override
        protected void onProof(int provenBytes, long proof) {
            Ticket ticket = ticket();
            if (provenBytes > 0) {
                outbox.add(new Receipt(
                        ticket.box(),
                        ticket.term(),
                        ticket.number(),
                        ticket.holder(),
                        ticket.epoch(),
                        provenBytes,
                        ticket.mint(),
                        proof));
            } else {
                link.counters().increment(HomeCounter.PROOFS_MISSING);
            }
        }

        @Override
        protected void onEnd() {
            active--;
            link.witness().leaseSpent(ticket());
            lending.onSpent(ticket().term(), ticket().number());
        }
    }
}
