package hearthcast.core.ledger;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;

/**
 * Accounts that replay the log of a release up to 0.4.0, for {@code migrate}. They have to reach the state that it did, mistakes
 * included, since periods were paid from that state. Its entries differ from a current {@link LedgerEntry} like this:
 *
 * <pre>
 * CLOSE      has no ceiling; before version 4, no count of earlier periods; in version 1, no groups
 * ADOPT      has no count of periods, nor has ROLL_BACK
 * SETTLE     has an {@link EarlierReconciler.Carried}
 * RECONCILE  up to version 3: carried u8 (from version 3), then names
 * REMEMBER   up to version 3: encoded {@link Records}, without gaps
 * KEEP_GAPS  nothing. Until this entry a group had no {@link SkippedLeases}, and listed few {@link BlindStarts}.
 * </pre>
 */
public final class OldAccounts extends Accounts {
    private static final int LAST_VERSION = 4;
    private static final byte RECONCILE = 3;
    private static final byte REMEMBER = 4;
    private static final byte KEEP_GAPS = 8;

    private final Records scratch = new Records(1);
    private boolean keepsGaps;

    public OldAccounts(Preamble preamble, boolean keepsGaps) {
        super(preamble);
        this.keepsGaps = keepsGaps;
    }

    /** Records as version 3 encoded them. */
    public static Records decodeWithoutGaps(ByteBuffer encoded) {
        return Records.decode(encoded, false);
    }

    @Override
    public byte[] apply(ByteBuffer committed) {
        ByteBuffer in = committed.slice();
        int version = in.get();
        byte kind = in.get();
        if (version > LAST_VERSION) {
            throw new IllegalStateException("an earlier release's log holds an entry of version " + version);
        }
        if (version == LAST_VERSION && kind != KEEP_GAPS && hasNoBasis()) {
            doubt.with(derivedBasis(), doubt.limit());
        }
        switch (kind) {
            case KEEP_GAPS -> keepsGaps = true;
            case REMEMBER -> new EarlierReconciler(this).rememberPaid(decodeWithoutGaps(in));
            case RECONCILE -> {
                EarlierReconciler.Carried carried = EarlierReconciler.Carried.values()[version < 3 ? 0 : in.get()];
                new EarlierReconciler(this).reconcile(LedgerEntry.Decoded.readNames(in), carried);
            }
            case LedgerEntry.CLOSE -> {
                long atMs = in.getLong();
                int groups = version == 1 ? 0 : in.getInt();
                int after = version < LAST_VERSION ? 0 : in.getInt();
                Periods.Closed period =
                        new Periods.Closed(StandardCharsets.UTF_8.decode(in).toString(), atMs, groups);
                if (version == LAST_VERSION) {
                    return super.apply(ByteBuffer.wrap(LedgerEntry.closing(period, after)));
                }
                close(period, 0);
            }
            case LedgerEntry.ADOPT -> {
                int openPeriod = in.getInt();
                return super.apply(ByteBuffer.wrap(LedgerEntry.adopting(Records.decode(in), openPeriod, 0))
                        .put(0, LedgerEntry.PREVIOUS_VERSION));
            }
            case LedgerEntry.ROLL_BACK -> {
                return super.apply(ByteBuffer.wrap(LedgerEntry.rollingBack(periods.open())));
            }
            default -> {
                ByteBuffer current =
                        ByteBuffer.allocate(in.limit()).put(in.rewind()).put(0, LedgerEntry.PREVIOUS_VERSION);
                if (kind == LedgerEntry.SETTLE) {
                    String carried = EarlierReconciler.Carried.values()[current.get(2)].name();
                    current.put(2, (byte)
                            UnreconciledRestore.Carried.valueOf(carried).ordinal());
                }
                return super.apply(current.rewind());
            }
        }
        if (!standing().recallsRestore()) {
            doubt = UnreconciledRestore.none();
        }
        return new byte[0];
    }

    /**
     * Whether credit was given after a restore by a release that noted no leases. Nothing can then tell which of it repeats what a
     * forgotten period paid.
     */
    public boolean hasUnnotedCredit() {
        return hasNoBasis() && !doubt.takesNotes() && receiptsSinceRestore() > 0;
    }

    /**
     * Makes these accounts fit to be saved in the current format.
     *
     * <p>Restores before 0.4.0 marked no fork, so the count of receipts in such a release's backup does not show that a later close
     * followed from it. It gets a fork of its own, and is then {@link Ancestry#isWithin within} only what is restored from it.
     *
     * @param isUntraced they are from a backup that such a release took
     */
    public void finish(boolean isUntraced) {
        long name = bytes() * 0x9E3779B97F4A7C15L | 1;
        if (hasNoBasis()) {
            UnreconciledRestore.Basis derived = derivedBasis();
            long atRestore = derived.history().receipts();
            fork(derived.history(), name);
            Ancestry restored = new Ancestry(history().forks(), atRestore);
            fork(restored, receipts() == atRestore ? Ancestry.Fork.UNNAMED : name);
            doubt.with(
                    new UnreconciledRestore.Basis(restored, derived.unchecked(), false),
                    receipts() == atRestore ? UnreconciledRestore.Limit.WAIT : doubt.limit());
        } else if (isUntraced) {
            fork(history(), name);
        }
    }

    /** Without gaps, it takes back what the current rules have remembered beside a record. */
    @Override
    Account.Outcome remember(int slot, long term, int depth, int number, int form) {
        if (keepsGaps) {
            return super.remember(slot, term, depth, number, form);
        }
        Account.Outcome outcome = super.remember(slot, term, depth, number, form);
        table.copyOut(slot, scratch, 0);
        if (scratch.gaps[0].length + scratch.starts[0].length > 0) {
            for (long start : scratch.starts[0]) {
                BlindStarts.endWithin(scratch, 0, start);
            }
            scratch.gaps[0] = Records.NO_WORDS;
            scratch.starts[0] = Records.NO_WORDS;
            table.copyIn(slot, scratch, 0);
        }
        return outcome;
    }

    /** Whether a release before 0.4.0 restored them, and that is not settled. */
    private boolean hasNoBasis() {
        return doubt.basis() == null && (periods.inDoubt() || doubt.takesNotes());
    }

    private UnreconciledRestore.Basis derivedBasis() {
        return new UnreconciledRestore.Basis(
                new Ancestry(List.of(), receipts() - receiptsSinceRestore()),
                periods.inDoubt() ? List.of() : List.of(periods.forgotten().getLast()),
                false);
    }

    private long receiptsSinceRestore() {
        return open().stream().mapToLong(Earned::receipts).sum()
                - doubt.open().stream().mapToLong(Earned::receipts).sum();
    }
}
