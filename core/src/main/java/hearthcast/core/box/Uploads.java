package hearthcast.core.box;

import hearthcast.core.HomeCounter;
import hearthcast.core.auth.Grant;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Receipt;
import hearthcast.core.auth.Run;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Track;
import hearthcast.core.ledger.Outbox;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Honoured;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transport;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Progress;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Gives runs their turns on the slots, earliest deadline first, and turns the holders' proofs into receipts. */
final class Uploads implements Source {
    /** A lease that its holder has not come for is announced again, this often. */
    private static final long REPEAT_US = 100_000;

    private static final int REPEATS = 2;

    /** What a holder is told to expect while a relay waits for the segment itself. */
    private static final long RELAY_WAIT_US = 250_000;

    private final HomeLink link;
    private final Transport transport;
    private final Slots slots;
    private final Runs runs;
    private final Outbox outbox;
    private final Predicate<GrantedRun> hasChunks;
    private double bytesPerUs;
    private long repeatUs = Long.MAX_VALUE;

    Uploads(
            HomeLink link,
            Transport transport,
            Slots slots,
            Runs runs,
            Outbox outbox,
            Predicate<GrantedRun> hasChunks,
            long uplinkBytesPerS) {
        this.link = link;
        this.transport = transport;
        this.slots = slots;
        this.runs = runs;
        this.outbox = outbox;
        this.hasChunks = hasChunks;
        this.bytesPerUs = (double) Math.max(1, uplinkBytesPerS) / 1e6;
    }

    /** The run has a new request, or has repeated one. */
    void onRequest(GrantedRun run) {
        Lease lease = leaseOf(run);
        if (lease != null && lease.request == run.request) {
            run.tell(lease);
            return;
        } else if (lease != null && lease.upload == null) {
            slots.free(lease);
        }
        boolean waited = run.waiting;
        serve();
        if (run.waiting) {
            run.tell(Progress.QUEUED, waitUs(run) + (hasChunks.test(run) ? 0 : RELAY_WAIT_US));
        } else if (!waited) {
            run.tell(run.chunks == 0 ? Progress.READY : Progress.REFUSED, 0);
        }
    }

    /** Leases every free slot that a request is ready for. */
    void serve() {
        long now = link.nowUs();
        while (slots.hasFree(now)) {
            GrantedRun next = null;
            for (GrantedRun run : runs.open()) {
                if (isReady(run, now) && (next == null || run.dueUs < next.dueUs)) {
                    next = run;
                }
            }
            if (next == null) {
                return;
            }
            lease(next, now);
        }
    }

    void onWake() {
        long now = link.nowUs();
        boolean repeat = now >= repeatUs;
        repeatUs = repeat ? Long.MAX_VALUE : repeatUs;
        for (Lease lease : List.copyOf(slots.leases())) {
            if (now < lease.ticket.expiresUs()) {
                link.env().wakeAt(lease.ticket.expiresUs());
                if (repeat && lease.upload == null && now < lease.issuedUs + REPEATS * REPEAT_US) {
                    lease.run.tell(lease);
                    repeatUs = now + REPEAT_US;
                }
            } else if (lease.upload == null) {
                slots.free(lease);
            } else if (lease.upload.cutOff()) {
                link.counters().increment(HomeCounter.UPLOADS_CUT_OFF);
            }
        }
        serve();
        link.env().wakeAt(repeatUs);
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        Lease lease = find(presented);
        return lease == null ? null : new Secret(link.mac(lease.run.key).secret(presented.seal()), lease.address);
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        Lease lease = find(ticket);
        if (lease == null
                || lease.upload != null
                || lease.request != lease.run.request
                || !hasChunks.test(lease.run)
                || link.nowUs() >= ticket.expiresUs()
                || !ticket.covers(first, end)
                || (Chunks.mask(first, end) & ~lease.chunks) != 0) {
            link.counters().increment(HomeCounter.LEASES_STALE);
            return null;
        }
        link.counters().increment(HomeCounter.UPLOADS);
        lease.upload = new Turn(lease, cutOff);
        return lease.upload;
    }

    private boolean isReady(GrantedRun run, long nowUs) {
        return run.waiting
                && nowUs < Math.min(run.heardUs + Sizes.REQUEST_VALID_US, run.endUs())
                && leaseOf(run) == null
                && hasChunks.test(run);
    }

    private void lease(GrantedRun run, long nowUs) {
        Grant grant = run.grant;
        int number = Run.number(grant.number(), run.leases++);
        long expiresUs = nowUs + link.tuning().maxLeaseUs();
        int chunks = Integer.bitCount(run.chunks);
        int terms = Ticket.terms(chunks, grant.epoch());
        long seal = link.mac().seal(grant.term(), number, grant.holder(), run.segment, expiresUs, terms, grant.mint());
        Lease lease = new Lease(run, grant.ticket(number, run.segment, expiresUs, chunks, seal), bytes(run), nowUs);
        slots.take(lease, nowUs);
        run.waiting = false;
        run.tell(lease);
        transport.onLeased(lease.ticket, Chunks.first(lease.chunks), Chunks.rangeEnd(lease.chunks));
        repeatUs = Math.min(repeatUs, nowUs + REPEAT_US);
        link.env().wakeAt(repeatUs);
    }

    /** Until the first upload ends, and those that are due earlier have had their turns. */
    private long waitUs(GrantedRun run) {
        long now = link.nowUs();
        int active = slots.leases().size();
        double firstEndUs = slots.hasFree(now) || active == 0 ? 0 : Double.MAX_VALUE;
        for (Lease lease : slots.leases()) {
            double elapsedUs = (double) (now - lease.issuedUs);
            firstEndUs = Math.min(firstEndUs, Math.max(lease.bytes * active / bytesPerUs - elapsedUs, elapsedUs / 8));
        }
        double aheadBytes = 0;
        for (GrantedRun other : runs.open()) {
            aheadBytes += other.dueUs < run.dueUs && isReady(other, now) ? bytes(other) : 0;
        }
        return (long) (firstEndUs + aheadBytes / bytesPerUs);
    }

    private double bytes(GrantedRun run) {
        Track track = link.directory().catalog().track(run.segment);
        return Chunks.bytes(track == null ? 0 : track.segmentBytes(), run.chunks);
    }

    private @Nullable Lease leaseOf(GrantedRun run) {
        for (Lease lease : slots.leases()) {
            if (lease.run.equals(run)) {
                return lease;
            }
        }
        return null;
    }

    private @Nullable Lease find(Ticket presented) {
        for (Lease lease : slots.leases()) {
            if (lease.ticket.seal() == presented.seal() && lease.ticket.equals(presented.withSecret(Key.ZERO))) {
                return lease;
            }
        }
        return null;
    }

    /** An upload, which holds its slot until it ends. */
    private final class Turn extends Honoured {
        private final Lease lease;
        private final long openedUs = link.nowUs();
        private final int sharers = slots.leases().size();

        Turn(Lease lease, Runnable cutOff) {
            super(lease.ticket, cutOff);
            this.lease = lease;
        }

        @Override
        protected void onEnd() {
            link.witness().leaseSpent(ticket());
            slots.free(lease);
            link.env().wakeAt(link.nowUs());
        }

        @Override
        protected void onProof(int provenBytes, long proof) {
            Ticket ticket = ticket();
            if (provenBytes <= 0 || provenBytes > Run.leaseBytes(ticket.mint())) {
                link.counters().increment(HomeCounter.PROOFS_MISSING);
                return;
            }
            double measured = (double) provenBytes * sharers / (double) Math.max(1, link.nowUs() - lease.issuedUs);
            bytesPerUs += (measured - bytesPerUs) * 0.4 * Math.min(1, provenBytes / lease.bytes);
            runs.onUpload(provenBytes * 1e6 / (double) Math.max(1, link.nowUs() - openedUs));
            outbox.add(new Receipt(
                    ticket.box(),
                    ticket.term(),
                    ticket.number(),
                    ticket.holder(),
                    ticket.epoch(),
                    provenBytes,
                    ticket.mint(),
                    proof,
                    Receipt.OF_RUN));
        }
    }
}
