package hearthcast.core.ledger;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The ledger's state machine: the same entries in the same order give the same accounts. Not thread-safe. */
public final class Accounts {
    private final AccountTable table = new AccountTable();
    private final List<Scan> scans = new ArrayList<>();
    private final Entry.Decoded entry = new Entry.Decoded();
    private final int[] slots = new int[Entry.MAX_CLAIMS];
    private Periods periods;
    private long receipts;
    private long bytes;

    public Accounts() {
        this(Periods.NONE);
    }

    /** Starts from a {@link Scan}'s periods; hand each of its chunks to {@link #restore}. */
    public Accounts(Periods periods) {
        this.periods = periods;
    }

    public void restore(long[] chunk) {
        Account account = new Account();
        for (int record = 0; record < chunk.length / Account.WORDS; record++) {
            account.wrap(chunk, record);
            table.copyIn(table.open(account.box()), chunk, record);
            receipts += account.receipts();
            bytes += account.bytes();
        }
    }

    /** Applies a committed entry and returns the result that {@link CreditLog.Completion#onCommitted} expects. */
    public byte[] apply(ByteBuffer committed) {
        entry.read(committed);
        if (entry.closing != null) {
            periods = periods.close(entry.closing);
        }
        table.findOrOpen(entry.boxes, entry.runs, slots);
        scans.removeIf(Scan::hasPassedAll);
        for (Scan scan : scans) {
            for (int run = 0; run < entry.runs; run++) {
                scan.beforeChange(slots[run]);
            }
        }
        byte[] result = new byte[entry.claims + entry.recalls * Long.BYTES];
        for (int run = 0, claim = 0; run < entry.runs; run++) {
            Account account = table.at(slots[run]);
            for (; claim < entry.ends[run]; claim++) {
                result[claim] = (byte) credit(account, entry.terms[run], entry.numbers[claim], entry.bytes[claim])
                        .ordinal();
            }
        }
        ByteBuffer highestTerms = ByteBuffer.wrap(result).position(entry.claims);
        for (int recall = 0; recall < entry.recalls; recall++) {
            int slot = table.find(entry.recalled[recall]);
            highestTerms.putLong(
                    slot == AccountTable.ABSENT ? 0 : table.at(slot).highestTerm());
        }
        return result;
    }

    public Balance balance(long box) {
        int slot = table.find(box);
        if (slot == AccountTable.ABSENT) {
            return new Balance(box, 0, 0);
        }
        Account account = table.at(slot);
        return new Balance(box, account.receipts(), account.bytes());
    }

    /** Every box that has been credited. */
    public void forEach(Consumer<Balance> action) {
        for (int slot = 0; slot < table.size(); slot++) {
            action.accept(balance(table.at(slot).box()));
        }
    }

    public Scan scan() {
        Scan scan = new Scan(table, periods);
        scans.add(scan);
        return scan;
    }

    public Periods periods() {
        return periods;
    }

    public int boxes() {
        return table.size();
    }

    public long receipts() {
        return receipts;
    }

    public long bytes() {
        return bytes;
    }

    private Account.Outcome credit(Account account, long term, int number, int claimedBytes) {
        Account.Outcome outcome = account.credit(term, number, claimedBytes, periods.open());
        if (outcome == Account.Outcome.FRESH) {
            receipts++;
            bytes += claimedBytes;
        }
        return outcome;
    }
}
