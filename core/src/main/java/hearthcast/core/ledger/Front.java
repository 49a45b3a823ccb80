package hearthcast.core.ledger;

import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import hearthcast.protocol.message.AskHighestTermDecoder;
import hearthcast.protocol.message.HighestTermEncoder;
import hearthcast.protocol.message.RedirectEncoder;
import hearthcast.protocol.message.SettledEncoder;
import hearthcast.protocol.message.SubmitDecoder;
import hearthcast.protocol.message.Verdict;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import hearthcast.protocol.wire.ServerLink;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;
import org.jspecify.annotations.Nullable;

/**
 * Where boxes meet a ledger replica: checks their receipts, gathers many batches into one log entry, and answers each
 * once that entry has committed. It keeps nothing that matters, so a replica may run several, one to a thread.
 */
public final class Front implements Node {
    /** Trades a little latency for few, large entries; the log's cost is mostly per entry. */
    private static final long LINGER_US = 10_000;

    private static final int MAX_UNCOMMITTED_ENTRIES = 64;
    private static final int RETRY_MS = 2_000;

    /** Far longer than it takes to learn a key from control, or to notice that control is out of reach. */
    private static final long KEY_PATIENCE_US = 60_000_000;

    /** A batch whose receipts end before their form. A ledger that knows only this drops the longer one, which waits. */
    private static final int SHORT_SUBMIT = 30;

    private static final Verdict UNDECIDED = Verdict.NULL_VAL;
    private static final Account.Outcome[] OUTCOMES = Account.Outcome.values();

    /** While a key was seen to be lacking. A long silence ends it, since the key may have come and gone meanwhile. */
    private record Spell(long sinceUs, long lastUs) {}

    private final Env env;
    private final int group;
    private final int replica;
    private final Supplier<Keyring> keys;
    private final BooleanSupplier hasEveryKey;
    private final Map<Integer, Spell> unknownEpochs = new HashMap<>();
    private final CreditLog log;
    private final Counters<FrontCounter> counters = new Counters<>(FrontCounter.class);
    private final Inbound inbound = new Inbound();
    private final Outbound outbound = new Outbound();
    private final SubmitDecoder submit = new SubmitDecoder();
    private final SettledEncoder settled = new SettledEncoder();
    private final AskHighestTermDecoder recall = new AskHighestTermDecoder();
    private final HighestTermEncoder recalled = new HighestTermEncoder();
    private final RedirectEncoder redirect = new RedirectEncoder();
    private final Mac mac = new Mac();
    private final LedgerEntry entry = new LedgerEntry();

    private Waiting gathering = new Waiting();
    private long appendAtUs;
    private int uncommittedEntries;

    public Front(Env env, int group, int replica, Supplier<Keyring> keys, CreditLog log) {
        this(env, group, replica, keys, () -> false, log);
    }

    /** While it {@code hasEveryKey} that any server could bring, a key that does not come is taken for lost. */
    public Front(Env env, int group, int replica, Supplier<Keyring> keys, BooleanSupplier hasEveryKey, CreditLog log) {
        this.hasEveryKey = hasEveryKey;
        this.env = env;
        this.group = group;
        this.replica = replica;
        this.keys = keys;
        this.log = log;
    }

    public Counters<FrontCounter> counters() {
        return counters;
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        Keyring keyring = keys.get();
        if (!inbound.open(datagram, length, keyring, mac)) {
            counters.increment(FrontCounter.UNAUTHENTIC);
            return;
        }
        if (inbound.type() == AskHighestTermDecoder.TEMPLATE_ID) {
            onRecall(length, from);
        } else {
            onSubmit(from, keyring);
        }
        if (gathering.size() > LedgerEntry.MAX_CLAIMS - SubmitDecoder.ReceiptsDecoder.countMaxValue()) {
            append();
        }
    }

    @Override
    public void onWake() {
        if (gathering.size() == 0) {
            return;
        }
        if (env.nowUs() < appendAtUs) {
            env.wakeAt(appendAtUs);
        } else {
            append();
        }
    }

    private void onSubmit(long from, Keyring keyring) {
        SubmitDecoder.ReceiptsDecoder receipts = readReceipts();
        if (receipts == null) {
            counters.increment(FrontCounter.MALFORMED);
            return;
        }
        Waiting.Batch batch = arrived(from, submit.batch(), receipts.count());
        if (admit(batch)) {
            gather(batch, receipts, keyring);
        }
    }

    /** Goes through the log like a batch, so that a deposed leader cannot answer from stale accounts. */
    private void onRecall(int length, long from) {
        if (length < Submitter.LEAST_RECALL_BYTES || !readRecall()) {
            counters.increment(FrontCounter.MALFORMED);
            return;
        }
        Waiting.Batch request = arrived(from, recall.batch(), 0);
        if (admit(request)) {
            gathering.recalls.add(new Waiting.Recall(request, length >= Submitter.RECALL_BYTES));
            entry.recall(request.box());
        }
    }

    private boolean readRecall() {
        try {
            inbound.read(recall);
            return true;
        } catch (IndexOutOfBoundsException _) {
            return false;
        }
    }

    private Waiting.Batch arrived(long from, long id, int receipts) {
        return new Waiting.Batch(from, inbound.home(), inbound.epoch(), id, receipts, env.nowUs());
    }

    /** Whether the batch may join the entry that is being gathered. */
    private boolean admit(Waiting.Batch batch) {
        if (HomeId.ledgerGroup(batch.box()) != group) {
            counters.increment(FrontCounter.WRONG_GROUP);
        } else if (env.isBackedUp()) {
            // Not even a refusal could leave. The box keeps its receipts, and sends them again.
            counters.increment(FrontCounter.OVER_CAP);
        } else if (log.leader() != replica && !log.relays(batch.id() ^ batch.box())) {
            turnAway(batch, FrontCounter.REDIRECTED);
        } else if (uncommittedEntries >= MAX_UNCOMMITTED_ENTRIES) {
            turnAway(batch, FrontCounter.SHED);
        } else {
            if (gathering.size() == 0) {
                appendAtUs = env.nowUs() + LINGER_US;
                env.wakeAt(appendAtUs);
            }
            return true;
        }
        return false;
    }

    /** Null unless the datagram is a whole, non-empty batch, so that reading it cannot fail halfway. */
    private SubmitDecoder.@Nullable ReceiptsDecoder readReceipts() {
        if (inbound.type() != SubmitDecoder.TEMPLATE_ID && inbound.type() != SHORT_SUBMIT) {
            return null;
        }
        int leastStride = inbound.type() == SHORT_SUBMIT
                ? SubmitDecoder.ReceiptsDecoder.formEncodingOffset()
                : SubmitDecoder.ReceiptsDecoder.sbeBlockLength();
        try {
            SubmitDecoder.ReceiptsDecoder receipts = inbound.read(submit).receipts();
            int stride = receipts.actingBlockLength();
            submit.buffer().boundsCheck(submit.limit(), receipts.count() * stride);
            return receipts.count() > 0 && stride >= leastStride ? receipts : null;
        } catch (IndexOutOfBoundsException _) {
            return null;
        }
    }

    private void gather(Waiting.Batch batch, SubmitDecoder.ReceiptsDecoder receipts, Keyring keyring) {
        gathering.batches.add(batch);
        boolean isShort = inbound.type() == SHORT_SUBMIT;
        while (receipts.hasNext()) {
            receipts.next();
            int packed = isShort ? Receipt.SINGLE : receipts.form();
            int form = Depth.form(packed);
            Verdict fault = check(batch.box(), receipts, form, keyring);
            gathering.verdicts.add(fault);
            if (fault == null) {
                entry.claim(
                        batch.box(),
                        receipts.term(),
                        Depth.of(packed),
                        receipts.number(),
                        receipts.bytes(),
                        form,
                        form != Receipt.SINGLE && Run.isForCopy(receipts.mint()));
            }
        }
    }

    /** Null if a scheduler minted the lease for this box, it covers the bytes, and its holder vouches for them. */
    private @Nullable Verdict check(long box, SubmitDecoder.ReceiptsDecoder receipt, int form, Keyring keyring) {
        if (form > Receipt.TOTAL) {
            return UNDECIDED;
        }
        if (!mac.useMasterKey(keyring, receipt.epoch())) {
            // A dropped key is no ground for rejection: the receipt may have been credited before. An epoch ahead of
            // ours (they wrap, like a byte) may mean that our keys are stale, which is no ground for any verdict.
            boolean isAhead = (byte) (receipt.epoch() - keyring.currentEpoch()) > 0;
            return isAhead && !isLost(receipt.epoch()) ? UNDECIDED : Verdict.EXPIRED;
        }
        long mint = receipt.mint();
        int number = receipt.number();
        int bytes = receipt.bytes();
        boolean ofRun = form != Receipt.SINGLE;
        boolean genuine = bytes >= 0
                && number >= 0
                && bytes
                        <= (ofRun
                                ? runBytes(box, receipt, form)
                                : mac.mintedBytes(box, receipt.term(), number, receipt.holder(), mint))
                && mac.useHomeKey(keyring, receipt.epoch(), receipt.holder())
                && proof(form, mint, number, bytes) == receipt.proof();
        return genuine ? null : Verdict.REJECTED;
    }

    private long proof(int form, long mint, int number, int bytes) {
        return switch (form) {
            case Receipt.SINGLE -> mac.proof(mint, bytes);
            case Receipt.OF_RUN -> mac.proof(mint, number, bytes);
            default -> mac.totalProof(mint, number, bytes);
        };
    }

    /** A receipt under a key that no server has can never be checked, and would hold up all that its box earns later. */
    private boolean isLost(int epoch) {
        if (!hasEveryKey.getAsBoolean()) {
            unknownEpochs.clear();
            return false;
        }
        long nowUs = env.nowUs();
        Spell spell = unknownEpochs.get(epoch);
        long sinceUs = spell == null || nowUs - spell.lastUs >= KEY_PATIENCE_US ? nowUs : spell.sinceUs;
        unknownEpochs.put(epoch, new Spell(sinceUs, nowUs));
        return nowUs - sinceUs >= KEY_PATIENCE_US;
    }

    /** The most that this receipt of a run can earn, or -1 if its lease was not granted. */
    private long runBytes(long box, SubmitDecoder.ReceiptsDecoder receipt, int form) {
        long mint = receipt.mint();
        boolean granted = Run.index(receipt.number()) < Run.leases(mint)
                && mac.isRunMint(box, receipt.term(), Run.grant(receipt.number()), receipt.holder(), mint);
        long most = form == Receipt.TOTAL ? Run.totalBytes(mint, receipt.number()) : Run.leaseBytes(mint);
        return granted ? most : -1;
    }

    /** Append, commit, acknowledge. */
    private void append() {
        Waiting waiting = gathering;
        gathering = new Waiting();
        uncommittedEntries++;
        log.append(entry.take(), new CreditLog.Completion() {
            @Override
            public void onCommitted(byte[] result) {
                uncommittedEntries--;
                acknowledge(waiting, result);
            }

            @Override
            public void onFailed() {
                uncommittedEntries--;
                waiting.batches.forEach(batch -> turnAway(batch, FrontCounter.UNCOMMITTED));
                waiting.recalls.forEach(asked -> turnAway(asked.request(), FrontCounter.UNCOMMITTED));
            }
        });
    }

    private void acknowledge(Waiting waiting, byte[] result) {
        Keyring keyring = keys.get();
        int receipt = 0;
        int claim = 0;
        for (Waiting.Batch batch : waiting.batches) {
            SettledEncoder.VerdictsEncoder verdicts =
                    outbound.begin(settled).batch(batch.id()).verdictsCount(batch.receipts());
            FrontCounter undecided = null;
            for (int i = 0; i < batch.receipts(); i++) {
                Verdict fault = waiting.verdicts.get(receipt++);
                if (fault == UNDECIDED) {
                    undecided = FrontCounter.KEYS_BEHIND;
                } else if (fault != null) {
                    verdicts.next().verdict(counted(fault)).remarks().clear();
                } else if (outcome(result[claim++]) == Account.Outcome.NOT_NOW) {
                    undecided = FrontCounter.SHED;
                } else if (outcome(result[claim - 1]) == Account.Outcome.NO_ROOM) {
                    undecided = FrontCounter.TOO_MANY_STARTS;
                } else {
                    Account.Outcome outcome = outcome(result[claim - 1]);
                    verdicts.next()
                            .verdict(verdict(outcome))
                            .remarks()
                            .clear()
                            .overtaken(outcome == Account.Outcome.OVERTAKEN)
                            .provisional((result[claim - 1] & LedgerEntry.PROVISIONAL) != 0)
                            .partlyCredited(outcome == Account.Outcome.PARTLY_CREDITED);
                }
            }
            if (undecided != null) {
                turnAway(batch, undecided);
            } else if (mac.useHomeKey(keyring, batch.epoch(), batch.box())) {
                answer(batch, settled);
                counters.increment(FrontCounter.SETTLED);
                counters.add(FrontCounter.SETTLE_US, env.nowUs() - batch.arrivedUs());
            }
        }
        ByteBuffer highestTerms = ByteBuffer.wrap(result).position(claim);
        // Empty if it was relayed to a leader of 0.6.0.
        ByteBuffer counts = ByteBuffer.wrap(result).position(claim + waiting.recalls.size() * Long.BYTES);
        for (Waiting.Recall asked : waiting.recalls) {
            Waiting.Batch request = asked.request();
            long term = highestTerms.getLong();
            // A box of an earlier release counts up from any answer, so each of its starts needs another.
            outbound.begin(recalled)
                    .batch(request.id())
                    .term(TermIds.isBlind(term) ? Math.max(term, TermIds.blindAt(env.wallMs())) : term);
            if (counts.hasRemaining()) {
                long receipts = counts.getLong();
                if (asked.hasRoomForCount()) {
                    recalled.earnedCount(1).next().receipts(receipts);
                }
            }
            if (mac.useHomeKey(keyring, request.epoch(), request.box())) {
                answer(request, recalled);
                counters.increment(FrontCounter.RECALLED);
            }
        }
    }

    private static Account.Outcome outcome(byte result) {
        return OUTCOMES[result & ~LedgerEntry.PROVISIONAL];
    }

    private Verdict verdict(Account.Outcome outcome) {
        if (outcome == Account.Outcome.TOO_OLD || outcome == Account.Outcome.PARTLY_CREDITED) {
            return counted(Verdict.EXPIRED);
        }
        counters.increment(outcome.isFresh() ? FrontCounter.RECEIPTS_CREDITED : FrontCounter.RECEIPTS_REPEATED);
        return Verdict.CREDITED;
    }

    private Verdict counted(Verdict fault) {
        counters.increment(fault == Verdict.REJECTED ? FrontCounter.RECEIPTS_REJECTED : FrontCounter.RECEIPTS_EXPIRED);
        return fault;
    }

    private void turnAway(Waiting.Batch batch, FrontCounter reason) {
        counters.increment(reason);
        if (mac.useHomeKey(keys.get(), batch.epoch(), batch.box())) {
            outbound.begin(redirect)
                    .batch(batch.id())
                    .leader((byte) log.leader())
                    .retryMs(RETRY_MS);
            answer(batch, redirect);
        }
    }

    private void answer(Waiting.Batch batch, MessageEncoderFlyweight message) {
        outbound.send(env, batch.from(), message, batch.box(), batch.epoch(), mac);
        counters.add(FrontCounter.SENT_BYTES, ServerLink.wireBytes(message));
    }
}
