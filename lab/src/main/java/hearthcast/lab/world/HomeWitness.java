package hearthcast.lab.world;

import hearthcast.lab.record.LeaseLog;
import hearthcast.lab.record.Measure;
import hearthcast.lab.record.ProofStep;
import hearthcast.lab.record.ReceiptState;
import hearthcast.lab.record.Recorder;
import hearthcast.lab.record.Timing;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.Verdict;
import java.util.List;

/** Writes what one home sends and gets back into the record. Its host supplies true time. */
public abstract class HomeWitness implements Witness {
    private final World world;
    private final Recorder recorder;
    private final LeaseLog leases;
    private final long id;
    private long advertisedUs = Long.MIN_VALUE;

    protected HomeWitness(World world, long id, Recorder recorder, LeaseLog leases) {
        this.world = world;
        this.id = id;
        this.recorder = recorder;
        this.leases = leases;
    }

    /** True time since the start. */
    protected abstract long nowUs();

    /** The true time at which this home's own clock shows {@code ownUs}. */
    protected abstract long trueUs(long ownUs);

    /** Whether that box is offline now. */
    protected abstract boolean isGone(int box);

    /** This box is to submit a settled receipt again, after the delay. */
    protected abstract void replay(Receipt receipt, long afterUs);

    @Override
    public void leaseSought(Ticket ticket, long expiresUs) {
        leases.sought(ticket, nowUs(), trueUs(expiresUs));
    }

    @Override
    public void leaseArrived(Ticket ticket, long expiresUs) {
        leases.arrived(ticket, nowUs(), trueUs(expiresUs));
        if (!ticket.isCentral() && isGone(World.home(ticket.box()))) {
            count(Measure.DEAD_GRANTS, 1);
        }
    }

    @Override
    public void leaseGivenUp(Ticket ticket) {
        leases.givenUp(ticket, nowUs());
    }

    @Override
    public void leaseProved(Ticket ticket, int bytes) {
        recorder.proof(ticket.box(), ticket.term(), ticket.number(), ProofStep.PROVED, bytes, nowUs());
    }

    @Override
    public void leaseSpent(Ticket ticket) {
        recorder.spent(ticket.box(), ticket.term(), ticket.number(), nowUs());
    }

    @Override
    public void slotsAdvertised(int slots) {
        // Rows have no order but their times, and a box that resumes from a pause may change its offer twice at once.
        advertisedUs = Math.max(advertisedUs + 1, nowUs());
        recorder.slots(id, advertisedUs, slots);
    }

    @Override
    public void askSent(boolean forCopy) {
        if (!forCopy) {
            count(Measure.ASKS, 1);
        }
    }

    @Override
    public void decided(long tookUs) {
        count(Measure.ANSWERS, 1);
        recorder.timing(Timing.DECISION, nowUs() - tookUs, tookUs);
    }

    @Override
    public void undecided() {
        recorder.timing(Timing.DECISION, nowUs(), world.scenario().viewers().deadlineUs());
    }

    @Override
    public void copyStored(long segment, int bytes) {
        count(Measure.COPIED_BYTES, bytes);
    }

    @Override
    public void receiptHeld(Receipt receipt) {
        if (receipt.isTotal()) {
            record(recorder, receipt, ProofStep.TOTAL_HELD, nowUs());
        } else {
            record(receipt, ReceiptState.SENT);
        }
    }

    @Override
    public void receiptSubmitted(Receipt receipt) {
        if (receipt.isTotal()) {
            record(receipt, ReceiptState.SENT);
            record(recorder, receipt, ProofStep.TOTAL_KEPT, nowUs());
        }
    }

    @Override
    public void receiptSettled(Receipt receipt, Verdict verdict) {
        record(
                receipt,
                switch (verdict) {
                    case CREDITED -> ReceiptState.ACKED;
                    case EXPIRED -> ReceiptState.EXPIRED;
                    default -> ReceiptState.REJECTED;
                });
        if (verdict == Verdict.CREDITED && receipt.isOfRun()) {
            record(recorder, receipt, receipt.isTotal() ? ProofStep.TOTAL_ACKED : ProofStep.ACKED, nowUs());
        }
        world.replayAfterUs(receipt).ifPresent(afterUs -> replay(receipt, afterUs));
    }

    /** For what a box's disk holds when the run ends. */
    public static void recordKept(Recorder recorder, List<Receipt> unsettled, long atUs) {
        unsettled.stream()
                .filter(Receipt::isTotal)
                .forEach(total -> record(recorder, total, ProofStep.TOTAL_KEPT, atUs));
    }

    private static void record(Recorder recorder, Receipt receipt, ProofStep step, long atUs) {
        recorder.proof(receipt.box(), receipt.term(), receipt.number(), step, receipt.bytes(), atUs);
    }

    private void record(Receipt receipt, ReceiptState state) {
        recorder.receipt(receipt.box(), receipt.term(), receipt.number(), receipt.bytes(), state, nowUs());
    }

    protected final void count(Measure measure, long amount) {
        recorder.count(measure, HomeId.region(id), nowUs(), amount);
    }
}
