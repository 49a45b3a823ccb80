package hearthcast.core.ledger;

import hearthcast.protocol.auth.Receipt;
import hearthcast.protocol.auth.Run;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** The ledger's state machine: the same entries in the same order give the same accounts. Not thread-safe. */
public sealed class Accounts permits OldAccounts {
    final AccountTable table = new AccountTable();
    private final List<Scan> scans = new ArrayList<>();
    private final LedgerEntry.Decoded entry = new LedgerEntry.Decoded();
    private final int[] slots = new int[LedgerEntry.MAX_CLAIMS];
    private final Reconciler reconciler = new Reconciler(this);

    // The reconcilers change these two.
    Periods periods;
    UnreconciledRestore doubt;

    private List<Ancestry.Fork> forks;
    private int ticks;
    private long receipts;
    private long bytes;

    public Accounts() {
        this(Preamble.founding());
    }

    /** Starts from a {@link Scan}; hand each of its chunks to {@link #restore}. */
    public Accounts(Preamble preamble) {
        this.periods = preamble.periods();
        this.doubt = preamble.doubt();
        this.forks = preamble.forks();
        this.ticks = preamble.ticks();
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
     * For accounts from a backup. No period closes until a {@link Settlement} says what was paid since.
     *
     * @param hasLatestClose whether the restore saw the latest close, and these accounts are no older
     * @param isCaughtUp see {@link UnreconciledRestore.Basis}
     */
    public Accounts doubted(boolean hasLatestClose, boolean isCaughtUp) {
        reconciler.doubt(hasLatestClose, isCaughtUp);
        return this;
    }

    public GroupStanding standing() {
        return reconciler.standing();
    }

    public Ancestry history() {
        return new Ancestry(forks, receipts);
    }

    /** Whether it credits nothing more until it is reconciled. */
    public boolean awaitsReconciling() {
        return doubt.isFull();
    }

    /** Applies a committed entry and returns the result that {@link CreditLog.Completion#onCommitted} expects. */
    public byte[] apply(ByteBuffer committed) {
        entry.read(committed);
        scans.removeIf(Scan::hasPassedAll);
        if (entry.order != null) {
            obey(entry.order);
        } else if (entry.claims > 0 && !forks.isEmpty() && forks.getLast().name() == Ancestry.Fork.UNNAMED) {
            fork(new Ancestry(forks, forks.getLast().receipts()), entry.fingerprint() | 1);
        }
        boolean waits = doubt.isFull();
        table.findOrOpen(entry.boxes, entry.runs, slots);
        byte[] result = new byte[entry.claims + 2 * entry.recalls * Long.BYTES];
        // Apart from crediting, so that the copies' cache misses overlap.
        for (int run = 0; run < entry.runs; run++) {
            beforeChange(slots[run]);
        }
        for (int run = 0, claim = 0; run < entry.runs; run++) {
            for (; claim < entry.ends[run]; claim++) {
                result[claim] = (byte) (waits ? Account.Outcome.NOT_NOW : credit(run, claim)).ordinal();
                if (takesSpares() && entry.form(claim) == Receipt.TOTAL && Run.index(entry.number(claim)) > 0) {
                    result[claim] |= LedgerEntry.PROVISIONAL;
                }
            }
        }
        ByteBuffer answers = ByteBuffer.wrap(result).position(entry.claims);
        for (int recall = 0; recall < entry.recalls; recall++) {
            answers.putLong(termToOutrank(entry.recalled[recall]));
        }
        for (int recall = 0; recall < entry.recalls; recall++) {
            answers.putLong(balance(entry.recalled[recall]).receipts());
        }
        if (!reconciler.recallsRestore()) {
            doubt = UnreconciledRestore.none();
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
        Scan scan = new Scan(table, new Preamble(periods, doubt.copy(), forks, ticks));
        scans.add(scan);
        return scan;
    }

    public Periods periods() {
        return periods;
    }

    /** See {@link Pendulum}. */
    public int ticks() {
        return ticks;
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

    /** Each box's credit in the open period. */
    List<Earned> open() {
        return accounts()
                .map(account -> account.in(periods.open()))
                .filter(earned -> earned.receipts() > 0)
                .toList();
    }

    void fork(Ancestry from, long name) {
        forks = Stream.concat(from.forks().stream(), Stream.of(new Ancestry.Fork(from.receipts(), name)))
                .toList();
    }

    /** That of the latest fork which has one. */
    long forkName() {
        List<Ancestry.Fork> named = history().forks();
        return named.isEmpty() ? 1 : named.getLast().name();
    }

    void rememberAs(Account theirs) {
        table.at(toChange(theirs.box())).rememberAs(theirs);
    }

    Account.Outcome remember(int slot, long term, int depth, int number, int form) {
        return table.remember(slot, term, depth, number, form, entry.version, Retention.of(ticks, receipts));
    }

    /** Has a record remember a note's lease. False if it did already. */
    boolean remembersAnew(UnreconciledRestore.Note note) {
        return remember(toChange(note.key()), note.term(), note.depth(), note.number(), note.form())
                .isFresh();
    }

    /** Gives a box the credit of another account, and some more. What it has been paid never falls. */
    void adopt(Earned theirTotal, Earned theirOpen, Earned more) {
        Account ours = table.at(toChange(theirTotal.box()));
        Earned paid = ours.total().less(ours.in(periods.open())).atLeast(theirTotal.less(theirOpen));
        set(ours, paid, theirOpen.plus(more));
    }

    /** Takes credit out of the open period and the totals, which have it twice. */
    void takeBack(Earned credit) {
        Account account = table.at(toChange(credit.box()));
        Earned open = account.in(periods.open());
        set(account, account.total().less(open), open.less(credit));
    }

    void give(Earned credit) {
        Account account = table.at(toChange(credit.box()));
        Earned open = account.in(periods.open());
        set(account, account.total().less(open), open.plus(credit));
    }

    /** Takes credit out of the open period, and leaves it in the totals. */
    void markPaid(Earned credit) {
        Account account = table.at(toChange(credit.box()));
        Earned open = account.in(periods.open()).less(credit);
        set(account, account.total().less(open), open);
    }

    /** A close that is adopted later may remember any ordinary term, and would take the leases below it for paid. */
    private long termToOutrank(long box) {
        if (doubt.takesNotes()) {
            int slot = table.find(BlindStarts.key(box));
            return TermIds.firstOf(
                    slot == AccountTable.ABSENT ? 0 : table.at(slot).floorOfStarts());
        }
        int slot = table.find(box);
        return slot == AccountTable.ABSENT ? 0 : table.at(slot).credited().highestTerm();
    }

    private void obey(Order order) {
        switch (order) {
            case Order.Close(Periods.Closed period, long operatorMs, int after) -> {
                if (after == periods.open() && !reconciler.isUnsure()) {
                    close(period, operatorMs);
                }
            }
            case Order.Adopt(Records closed, int openPeriod, int known) -> reconciler.adopt(closed, openPeriod, known);
            case Order.Settle(Settlement told) -> reconciler.settle(told);
            case Order.Tick(int after) -> ticks += after == ticks ? 1 : 0;
            case Order.RollBack(int after) -> {
                if (after == periods.open() && !reconciler.recallsRestore()) {
                    reconciler.doubt(false, false);
                }
            }
        }
    }

    void close(Periods.Closed period, long operatorMs) {
        int open = periods.open();
        periods = periods.close(period, operatorMs);
        doubt = periods.open() == open ? doubt : UnreconciledRestore.none();
    }

    private Account.Outcome credit(int run, int claim) {
        long term = entry.terms[run];
        int slot = slots[run];
        if (TermIds.isBlind(term)) {
            slot = table.findOrOpen(BlindStarts.key(entry.boxes[run]));
            beforeChange(slot);
        }
        int number = entry.number(claim);
        int form = entry.form(claim);
        int earned = entry.bytes(claim);
        Account.Outcome outcome = remember(slot, term, entry.depths[run], number, form);
        if (outcome.isFresh()) {
            table.at(slots[run]).credit(earned, entry.isCopy(claim), periods.open());
            receipts++;
            bytes += earned;
        }
        boolean isSpare = outcome == Account.Outcome.REPEAT && form == Receipt.OF_RUN && takesSpares();
        if (isSpare || (outcome.isFresh() && doubt.takesNotes())) {
            Earned credit = new Earned(entry.boxes[run], isSpare ? 0 : 1, earned, entry.isCopy(claim) ? earned : 0);
            doubt.add(new UnreconciledRestore.Note(credit, term, entry.depths[run], number, form, false));
        }
        return outcome;
    }

    private boolean takesSpares() {
        return entry.version == LedgerEntry.VERSION && doubt.takesSpares();
    }

    private void set(Account account, Earned paid, Earned open) {
        Earned total = paid.plus(open);
        receipts += total.receipts() - account.total().receipts();
        bytes += total.bytes() - account.total().bytes();
        account.set(total, open, periods.open());
    }

    private int toChange(long key) {
        int slot = table.findOrOpen(key);
        beforeChange(slot);
        return slot;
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
