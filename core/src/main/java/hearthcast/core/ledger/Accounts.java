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
    private final Entry.Decoded entry = new Entry.Decoded();
    private final int[] slots = new int[Entry.MAX_CLAIMS];
    private Periods periods;

    /** While the periods are in doubt: the open one as the backup had it. Any period closed after the backup paid all of it. */
    private List<Earned> doubtful;

    private long receipts;
    private long bytes;

    public Accounts() {
        this(Periods.NONE, List.of());
    }

    /** Starts from a {@link Scan}; hand each of its chunks to {@link #restore}. */
    public Accounts(Periods periods, List<Earned> doubtful) {
        this.periods = periods;
        this.doubtful = List.copyOf(doubtful);
    }

    public void restore(Records chunk) {
        Account account = new Account();
        for (int record = 0; record < chunk.size(); record++) {
            account.wrap(chunk, record);
            table.copyIn(table.open(account.box()), chunk, record);
            if (account.isAccount()) {
                receipts += account.total().receipts();
                bytes += account.total().bytes();
            }
        }
    }

    /** For accounts from a backup: takes a later state's memory of leases, so that none that it paid is credited again. */
    public void rememberLeases(Records laterChunk) {
        Account later = new Account();
        for (int record = 0; record < laterChunk.size(); record++) {
            later.wrap(laterChunk, record);
            table.at(table.findOrOpen(later.box())).rememberAs(later);
        }
    }

    /** For accounts from a backup. No period closes until an {@link Entry#reconciling} entry says what was paid since. */
    public Accounts doubted() {
        periods = periods.doubted();
        doubtful = accounts()
                .map(account -> account.in(periods.open()))
                .filter(earned -> earned.receipts() > 0)
                .toList();
        return this;
    }

    /** Applies a committed entry and returns the result that {@link CreditLog.Completion#onCommitted} expects. */
    public byte[] apply(ByteBuffer committed) {
        entry.read(committed);
        scans.removeIf(Scan::hasPassedAll);
        if (entry.closing != null) {
            periods = periods.close(entry.closing);
        }
        if (entry.paid != null) {
            reconcile(entry.paid);
        }
        table.findOrOpen(entry.boxes, entry.runs, slots);
        byte[] result = new byte[entry.claims + entry.recalls * Long.BYTES];
        for (int run = 0, claim = 0; run < entry.runs; run++) {
            beforeChange(slots[run]);
            for (; claim < entry.ends[run]; claim++) {
                result[claim] = (byte) credit(run, claim).ordinal();
            }
        }
        ByteBuffer highestTerms = ByteBuffer.wrap(result).position(entry.claims);
        for (int recall = 0; recall < entry.recalls; recall++) {
            int slot = table.find(entry.recalled[recall]);
            highestTerms.putLong(
                    slot == AccountTable.ABSENT ? 0 : table.at(slot).credited().highestTerm());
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
        Scan scan = new Scan(table, periods, doubtful);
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
        Account.Outcome outcome;
        if (TermIds.isBlind(term)) {
            int slot = table.findOrOpen(BlindStarts.key(entry.boxes[run]));
            beforeChange(slot);
            outcome = table.rememberBlind(slot, term, entry.number(claim), entry.isOfRun(claim));
        } else {
            outcome = table.at(slots[run])
                    .credited()
                    .remember(term, entry.depths[run], entry.number(claim), entry.isOfRun(claim));
        }
        if (outcome == Account.Outcome.FRESH) {
            table.at(slots[run]).credit(entry.bytes(claim), entry.isCopy(claim), periods.open());
            receipts++;
            bytes += entry.bytes(claim);
        }
        return outcome;
    }

    /** A group that is told of a period that it has forgotten, without being in doubt, was rolled back by other means. */
    private void reconcile(List<String> paid) {
        if (!paid.stream().allMatch(periods::knows)) {
            for (Earned earned : periods.inDoubt() ? doubtful : doubted().doubtful) {
                int slot = table.find(earned.box());
                beforeChange(slot);
                table.at(slot).markPaid(earned);
            }
        }
        periods = periods.reconciled(paid);
        doubtful = List.of();
    }

    private void beforeChange(int slot) {
        for (int i = 0; i < scans.size(); i++) {
            scans.get(i).beforeChange(slot);
        }
    }

    /** Each is valid until the next. */
    private Stream<Account> accounts() {
        return IntStream.range(0, table.size()).mapToObj(table::at).filter(Account::isAccount);
    }
}
