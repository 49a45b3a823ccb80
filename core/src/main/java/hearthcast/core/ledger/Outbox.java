package hearthcast.core.ledger;

import hearthcast.core.catalog.Directory;
import hearthcast.protocol.Env;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.HighestTermDecoder;
import hearthcast.protocol.message.RedirectDecoder;
import hearthcast.protocol.message.SettledDecoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.wire.Inbound;
import java.util.List;
import java.util.function.Consumer;

/**
 * A box's side of the ledger: stores receipts, submits them one batch at a time, and resends until answered. Belongs to
 * the box's thread.
 *
 * <p>It also asks the ledger for the box's highest term, at start and whenever a receipt expires, for {@link TermIds}, and for its {@link TwinWatch}.
 *
 * <p>Only the id that earned a receipt can claim it. So each former id of a box that has enrolled again has an outbox of its own
 * inside this one, and a key that the ledger has lost holds up nobody else's receipts.
 */
public final class Outbox {
    /** The most receipts that a box holds: over three hours of uploading at 20 Mbps. */
    public static final int CAPACITY = 16_384;

    /** A batch leaves when its oldest receipt has waited between these two. */
    public static final long LEAST_HOLD_US = 25_000_000;

    public static final long MOST_HOLD_US = 28_000_000;

    /** How long a receipt is kept back in case an earlier lease's is still to come. */
    public static final long RIPE_US = UnansweredReceipts.RIPE_US;

    /** How long after a lease's end both homes keep it, for the proof of a holder whose line was out. */
    public static final long LATEST_PROOF_US = 30_000_000;

    /** A grant that {@link #holdsBack} another must end so soon. With its last lease and proof, no receipt waits 100 s. */
    public static final long MOST_HELD_BACK_US = 80_000_000;

    private static final int ROOM_FOR_OPEN_UPLOADS = 512;
    private static final long RESTART_SPREAD_US = 10_000_000;
    private static final long BATCH_GAP_US = 45_000;

    /** Leaves time to try every replica before the box first lends. */
    private static final long RECALL_SPREAD_US = 3_000_000;

    /** While a restored ledger cannot tell the highest term; and to spread the ends of the blind starts that an outage leaves. */
    private static final long RECALL_AGAIN_US = 3_600_000_000L;

    private record Ruling(
            Receipt receipt, Verdict verdict, boolean isOvertaken, boolean isPartlyCredited, boolean isProvisional) {
        static Ruling of(Receipt receipt, SettledDecoder.VerdictsDecoder answer) {
            boolean hasRemarks = answer.actingBlockLength() > SettledDecoder.VerdictsDecoder.remarksEncodingOffset();
            return new Ruling(
                    receipt,
                    answer.verdict(),
                    hasRemarks && answer.remarks().overtaken(),
                    hasRemarks && answer.remarks().partlyCredited(),
                    hasRemarks && answer.remarks().provisional());
        }
    }

    private final Env env;
    private final Credentials me;
    private final Directory directory;
    private final ReceiptStore store;
    private final Witness witness;
    private final UnansweredReceipts backlog = new UnansweredReceipts();
    private final OpenRuns runs = new OpenRuns();
    private final Consumer<Receipt> listener = this::onStored;
    private final TwinWatch twin = new TwinWatch();
    private final TermIds terms;
    private final LedgerCall submission;
    private final LedgerCall recall;
    private final List<Outbox> former;
    private final boolean lends;

    private List<Receipt> inFlight = List.of();
    private int depthInFlight;

    public Outbox(Env env, Credentials me, Directory directory, ReceiptStore store, Witness witness) {
        this(env, me, directory, store, witness, true);
    }

    private Outbox(Env env, Credentials me, Directory directory, ReceiptStore store, Witness witness, boolean lends) {
        this.env = env;
        this.lends = lends;
        this.me = me;
        this.directory = directory;
        this.store = store;
        this.witness = witness;
        this.terms = new TermIds(env, store.highestTerm());
        this.submission = new LedgerCall(env, this::replicas, this::cutBatch, this::submit);
        this.recall = new LedgerCall(
                env, this::replicas, () -> true, (replica, id) -> new Submitter().recall(env, replica, me, id));
        if (store.mayLackReceipts()) {
            terms.onUnreadableReceipts();
        }
        if (lends) {
            recall.startBy(env.nowUs() + env.random().nextLong(RECALL_SPREAD_US));
            store.watch(listener);
        }
        store.load().stream()
                .filter(receipt -> receipt.box() == me.id())
                .sorted(UnansweredReceipts.LEASE_ORDER)
                .forEach(this::onLoaded);
        this.former = lends
                ? store.formerIds().stream()
                        .filter(id -> id.id() != me.id())
                        .map(id -> new Outbox(env, id, directory, store, witness, false))
                        .toList()
                : List.of();
        if (backlog.size() > 0) {
            submission.startBy(env.nowUs() + env.random().nextLong(RESTART_SPREAD_US));
        }
    }

    public TermIds terms() {
        return terms;
    }

    /**
     * Call it on hearing of a run, and lease nothing in one for which it is false: the ledger could not credit that. Until
     * the run's last instant, or {@link #ended}, the ledger is asked to remember it. It may be repeated.
     */
    public boolean mayLease(long term, int grant, long untilUs) {
        return runs.expect(term, grant, untilUs, env.nowUs());
    }

    /** Whether the other's receipts have to wait for the end of the one, as for any of an earlier term. */
    public static boolean holdsBack(Grant one, Grant other) {
        return OpenRuns.holdsBack(one, other);
    }

    /** Says that a run will have no more leases, and that its last has ended. */
    public void ended(long term, int grant) {
        runs.end(term, grant, env.nowUs());
    }

    /** Takes charge of a receipt. One that repeats a lease, comes after the ledger may have forgotten its grant, or is past {@link #CAPACITY} is dropped. */
    public void add(Receipt receipt) {
        if (backlog.size() >= CAPACITY || !runs.admit(receipt, env.nowUs()) || !backlog.add(receipt, env.nowUs())) {
            return;
        }
        store.add(receipt);
        witness.receiptHeld(receipt);
        onHeld();
    }

    /**
     * Takes one of two receipts for a lease. The {@code total} replaces its run's earlier one. The other is needed once that has been
     * sent, or if the holder's total does not add up.
     */
    public void add(Receipt alone, Receipt total) {
        if (backlog.covers(alone) || !runs.admit(alone, env.nowUs())) {
            return;
        }
        Receipt earlier = backlog.lastOfRun(alone);
        boolean mayTotal = store.isWatchedBy(listener)
                && !runs.hasSentAny(alone)
                && (earlier == null || earlier.isTotal())
                && total.bytes() >= (long) alone.bytes() + (earlier == null ? 0 : earlier.bytes())
                && total.bytes() <= Run.totalBytes(total.mint(), total.number());
        add(mayTotal ? total : alone);
        if (mayTotal && backlog.covers(total)) {
            store.addSingle(alone);
            if (earlier != null) {
                discard(earlier);
            }
        }
    }

    /** A crash may have come between storing a total and discarding the one before. */
    private void onLoaded(Receipt receipt) {
        Receipt earlier = backlog.lastOfRun(receipt);
        if (receipt.isTotal() && earlier != null) {
            discard(earlier);
        }
        terms.onDisk(receipt.term());
        backlog.add(receipt, env.nowUs() - MOST_HOLD_US);
    }

    private void discard(Receipt replaced) {
        backlog.remove(replaced);
        store.remove(List.of(replaced));
    }

    /** After a change of key, proofs for earlier leases still reach the outbox that this one has replaced. */
    private void onStored(Receipt receipt) {
        if (receipt.box() == me.id() && backlog.add(receipt, env.nowUs())) {
            runs.admit(receipt, env.nowUs());
            onHeld();
        }
    }

    private void onHeld() {
        if (backlog.size() == 1) {
            submission.startBy(env.nowUs() + holdUs());
        } else if (backlog.size() == Submitter.MAX_RECEIPTS) {
            submission.startBy(backlog.fullBatchAtUs());
        }
    }

    /** Whether the box should stop taking new uploads, since it may have no room for their receipts. */
    public boolean isFull() {
        return backlog.size() >= CAPACITY - ROOM_FOR_OPEN_UPLOADS;
    }

    /** Whether it should lend nothing, since the ledger has heard a later start under its id, as from a clone of its disk. */
    public boolean standsBack() {
        return twin.standsBack();
    }

    /** Receipts not yet answered. */
    public int size() {
        return backlog.size();
    }

    /** Handles an authenticated message; false if it is not from the ledger. */
    public boolean onMessage(Inbound opened) {
        switch (opened.type()) {
            case SettledDecoder.TEMPLATE_ID -> onSettled(opened.read(new SettledDecoder()));
            case HighestTermDecoder.TEMPLATE_ID -> onRecalled(opened.read(new HighestTermDecoder()));
            case RedirectDecoder.TEMPLATE_ID -> {
                RedirectDecoder redirect = opened.read(new RedirectDecoder());
                submission.onRedirect(redirect);
                recall.onRedirect(redirect);
            }
            default -> {
                return false;
            }
        }
        return true;
    }

    /** Takes a framed datagram for another id, whose seal has not been checked. False unless it is the ledger's, for a former one. */
    public boolean onFormerMessage(Inbound framed) {
        return former.stream()
                .anyMatch(outbox -> outbox.me.id() == framed.home()
                        && framed.isSealed(new Mac().use(outbox.me.key()))
                        && outbox.onMessage(framed));
    }

    public void onWake() {
        for (int i = 0; i < former.size(); i++) {
            former.get(i).onWake();
        }
        submission.onWake();
        // A batch in flight already tests whether the ledger is back, and one knock is enough.
        if (inFlight.isEmpty()) {
            recall.onWake();
        }
    }

    private boolean cutBatch() {
        runs.expire(env.nowUs());
        inFlight = backlog.cut(env.nowUs(), LEAST_HOLD_US, runs);
        if (inFlight.isEmpty()) {
            return false;
        }
        inFlight.forEach(witness::receiptSubmitted);
        depthInFlight = runs.onSent(inFlight);
        return true;
    }

    private void submit(long replica, long batch) {
        // Made afresh, because a batch is rare and a fleet has a million outboxes.
        new Submitter().send(env, replica, me, batch, inFlight, depthInFlight);
    }

    private void onRecalled(HighestTermDecoder recalled) {
        if (!recall.awaits(recalled.batch())) {
            return;
        }
        recall.finish();
        if (standsBack()) {
            twin.onAnswer(receiptsIn(recalled));
            if (standsBack()) {
                recall.startBy(env.nowUs() + TwinWatch.ASK_EVERY_US);
                return;
            }
            terms.onTwinGone();
        }
        terms.onRecalled(recalled.term());
        if (TermIds.isBlind(recalled.term()) || terms.isBlindWithoutNeed()) {
            recall.startBy(env.nowUs() + env.random().nextLong(RECALL_AGAIN_US / 2, RECALL_AGAIN_US));
        }
    }

    private static long receiptsIn(HighestTermDecoder recalled) {
        if (recalled.limit() == recalled.buffer().capacity()) {
            return TwinWatch.UNTOLD;
        }
        HighestTermDecoder.EarnedDecoder earned = recalled.earned();
        return earned.hasNext() ? earned.next().receipts() : TwinWatch.UNTOLD;
    }

    private void onSettled(SettledDecoder settled) {
        if (!submission.awaits(settled.batch())) {
            return;
        }
        SettledDecoder.VerdictsDecoder verdicts = settled.verdicts();
        if (verdicts.count() != inFlight.size()) {
            return;
        }
        List<Ruling> rulings = inFlight.stream()
                .map(receipt -> Ruling.of(receipt, verdicts.next()))
                .toList();
        inFlight.forEach(backlog::remove);
        store.remove(inFlight);
        inFlight = List.of();
        submission.finish();
        rulings.forEach(this::follow);
        if (terms.hidesFromTwin() && !standsBack()) {
            recall.startBy(env.nowUs());
        }
        scheduleNextBatch();
        recall.onWake();
        rulings.forEach(ruling -> witness.receiptSettled(ruling.receipt, ruling.verdict));
    }

    private void follow(Ruling ruling) {
        if (ruling.receipt.isTotal()) {
            List<Receipt> singles = store.takeSingles(ruling.receipt);
            if (ruling.isPartlyCredited || ruling.isProvisional) {
                singles.forEach(this::claimAtOnce);
            }
        }
        if (lends && ruling.verdict == Verdict.EXPIRED && !ruling.isPartlyCredited) {
            terms.onRefused(ruling.receipt.term());
            recall.startBy(env.nowUs());
        }
        if (ruling.isOvertaken && !standsBack() && terms.onOvertaken(ruling.receipt.term())) {
            twin.onOvertaken();
            recall.startBy(env.nowUs());
        }
    }

    /** It goes before any later receipt, which could push its grant out of the ledger's memory. */
    private void claimAtOnce(Receipt single) {
        if (backlog.add(single, env.nowUs() - MOST_HOLD_US)) {
            store.add(single);
            witness.receiptHeld(single);
        }
    }

    private void scheduleNextBatch() {
        if (backlog.size() > 0) {
            long readyUs = Math.min(backlog.dueAtUs(holdUs()), backlog.fullBatchAtUs());
            long gapUs = env.random().nextLong(BATCH_GAP_US / 2, BATCH_GAP_US + 1);
            submission.startBy(Math.max(readyUs, env.nowUs() + gapUs));
        }
    }

    private List<Long> replicas() {
        List<List<Long>> groups = directory.topology().ledgerGroups();
        int group = HomeId.ledgerGroup(me.id());
        return group < groups.size() ? groups.get(group) : List.of();
    }

    private long holdUs() {
        return env.random().nextLong(LEAST_HOLD_US, MOST_HOLD_US);
    }
}
