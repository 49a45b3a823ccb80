package hearthcast.core.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The ledger's state machine: the same entries in the same order give the same accounts. Not thread-safe. */
public final class Accounts {
    private final AccountTable table = new AccountTable();
    private final List<Scan> scans = new ArrayList<>();
    private final LedgerEntry.Decoded entry = new LedgerEntry.Decoded();
    private final int[] slots = new int[LedgerEntry.MAX_CLAIMS];
    private Periods periods;

    private Doubt doubt;
    private long receipts;
    private long bytes;

    public Accounts() {
        this(Periods.NONE, Doubt.none());
    }

    /** Starts from a {@link Scan}; hand each of its chunks to {@link #restore}. */
    public Accounts(Periods periods, Doubt doubt) {
        this.periods = periods;
        this.doubt = doubt;
    }

    public void restore(Records chunk) {
        for (int record = 0; record < chunk.size(); record++) {
            Account account = new Account(chunk, record);
            table.copyIn(table.open(account.box()), chunk, record);
            if (account.isAccount()) {
                receipts += account.total().receipts();
                bytes += account.total().bytes();
            }
        }
    }

    /**
     * For accounts from a backup. No period closes until an {@link LedgerEntry#reconciling} entry says what was paid since.
     *
     * @param knowsPaidLeases whether {@link #rememberPaid} is about to be given the latest close, if there was a later one
     */
    public Accounts doubted(boolean knowsPaidLeases) {
        Doubt.Limit limit = knowsPaidLeases ? Doubt.Limit.FORGET : Doubt.Limit.WAIT;
        List<Earned> open = accounts()
                .map(account -> account.in(periods.open()))
                .filter(earned -> earned.receipts() > 0)
                .toList();
        doubt = periods.inDoubt() ? doubt.carriedOver(open, limit) : new Doubt(open, limit, List.of());
        periods = periods.doubted();
        return this;
    }

    /**
     * While it takes notes, adopts the memory of leases from the accounts as a forgotten close left them. What that close paid is
     * not credited again, and if it has been already, it leaves the open period.
     */
    public void rememberPaid(Records closed) {
        for (int record = 0; doubt.takesNotes() && record < closed.size(); record++) {
            Account theirs = new Account(closed, record);
            long key = theirs.box();
            List<Doubt.Note> notes = doubt.of(key);
            if (notes.isEmpty() || notes.getFirst().term() != Doubt.Note.NO_TERM) {
                int slot = table.findOrOpen(key);
                beforeChange(slot);
                table.at(slot).rememberAs(theirs);
                doubt.keepOnly(key, unpaid(slot, notes));
            }
        }
    }

    /** Whether {@link #rememberPaid} has any use. */
    public boolean takesNotes() {
        return doubt.takesNotes();
    }

    /** Whether it credits nothing more until it is reconciled. */
    public boolean awaitsReconciling() {
        return doubt.isFull();
    }

    /** Applies a committed entry and returns the result that {@link CreditLog.Completion#onCommitted} expects. */
    public byte[] apply(ByteBuffer committed) {
        entry.read(committed);
        scans.removeIf(Scan::hasPassedAll);
        if (entry.closing != null) {
            int open = periods.open();
            periods = periods.close(entry.closing);
            doubt = periods.open() == open ? doubt : Doubt.none();
        }
        if (entry.paid != null) {
            reconcile(entry.paid, entry.carried);
        }
        if (entry.closed != null) {
            rememberPaid(entry.closed);
        }
        boolean waits = doubt.isFull();
        table.findOrOpen(entry.boxes, entry.runs, slots);
        byte[] result = new byte[entry.claims + entry.recalls * Long.BYTES];
        // Apart from crediting, so that the copies' cache misses overlap.
        for (int run = 0; run < entry.runs; run++) {
            beforeChange(slots[run]);
        }
        for (int run = 0, claim = 0; run < entry.runs; run++) {
            for (; claim < entry.ends[run]; claim++) {
                result[claim] = (byte) (waits ? Account.Outcome.NOT_NOW : credit(run, claim)).ordinal();
            }
        }
        ByteBuffer highestTerms = ByteBuffer.wrap(result).position(entry.claims);
        for (int recall = 0; recall < entry.recalls; recall++) {
            int slot = table.find(entry.recalled[recall]);
            long highest =
                    slot == AccountTable.ABSENT ? 0 : table.at(slot).credited().highestTerm();
            highestTerms.putLong(highest + (doubt.takesNotes() ? TermIds.RESTORE_LEAP : 0));
        }
        return result;
    }

    public Balance balance(long box) {
        int slot = box < 0 ? AccountTable.ABSENT : table.find(box);
        return slot == AccountTable.ABSENT
                ? new Balance(box, 0, 0)
                : table.at(slot).total().balance();
    }

    /** Every box that has been credited. */
    public void forEach(Consumer<Balance> action) {
        accounts().map(account -> account.total().balance()).forEach(action);
    }

    public Scan scan() {
        Scan scan = new Scan(table, periods, doubt.copy());
        scans.add(scan);
        return scan;
    }

    public Periods periods() {
        return periods;
    }

    public int boxes() {
        return table.boxes();
    }

    public long receipts() {
        return receipts;
    }

    public long bytes() {
        return bytes;
    }

    private Account.Outcome credit(int run, int claim) {
        long term = entry.terms[run];
        int slot = slots[run];
        if (TermIds.isBlind(term)) {
            slot = table.findOrOpen(BlindStarts.key(entry.boxes[run]));
            beforeChange(slot);
        }
        int number = entry.number(claim);
        Account.Outcome outcome = table.remember(slot, term, entry.depths[run], number, entry.isOfRun(claim));
        if (outcome == Account.Outcome.FRESH) {
            int earned = entry.bytes(claim);
            table.at(slots[run]).credit(earned, entry.isCopy(claim), periods.open());
            receipts++;
            bytes += earned;
            if (doubt.takesNotes()) {
                Earned credit = new Earned(entry.boxes[run], 1, earned, entry.isCopy(claim) ? earned : 0);
                doubt.add(new Doubt.Note(credit, term, entry.depths[run], number, entry.isOfRun(claim), false));
            }
        }
        return outcome;
    }

    /** Has a record remember the notes' leases. Those that it does already were paid. */
    private List<Doubt.Note> unpaid(int slot, List<Doubt.Note> notes) {
        List<Doubt.Note> unpaid = new ArrayList<>();
        for (Doubt.Note note : notes) {
            if (table.remember(slot, note.term(), note.depth(), note.number(), note.ofRun()) == Account.Outcome.FRESH) {
                unpaid.add(note);
            } else {
                markPaid(note.credit());
            }
        }
        return unpaid;
    }

    /**
     * Changes nothing unless it is told enough. A group that is told of a period that it has forgotten, without being in
     * doubt, was rolled back by other means.
     */
    private void reconcile(List<String> paid, Doubt.Carried carried) {
        if (!paid.stream().allMatch(periods::knows)) {
            boolean wasRestored = periods.inDoubt();
            if (!wasRestored) {
                doubted(false);
            }
            if (!doubt.isSettledBy(carried)) {
                return;
            }
            doubt.open().forEach(this::markPaid);
            if (carried == Doubt.Carried.PAID) {
                doubt.takeCarried().forEach(this::markPaid);
            }
            doubt = wasRestored && carried != Doubt.Carried.CHECKED ? doubt.afterWord() : Doubt.none();
        } else if (periods.inDoubt()) {
            doubt = Doubt.none();
        }
        periods = periods.reconciled(paid);
    }

    private void markPaid(Earned credit) {
        int slot = table.find(credit.box());
        beforeChange(slot);
        table.at(slot).markPaid(credit);
    }

    private void beforeChange(int slot) {
        for (int i = 0; i < scans.size(); i++) {
            scans.get(i).beforeChange(slot);
        }
    }

    private Stream<Account> accounts() {
        return IntStream.range(0, table.size()).mapToObj(table::at).filter(Account::isAccount);
    }
}
