package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Ancestry;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.OldAccounts;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Preamble;
import hearthcast.core.ledger.Records;
import hearthcast.core.ledger.UnreconciledRestore;
import hearthcast.raft.StateMachine;
import java.io.BufferedInputStream;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads a group's accounts and log as releases up to 0.4.0 wrote them, and writes them in the current {@link AccountsFormat}, for
 * {@code migrate}. Each earlier version lacks something of the next:
 *
 * <pre>
 * 4  has no ceilings, its basis ends before what it has adopted, and it says after the forks whether gaps are kept
 * 3  has no basis, forks or gaps
 * 2  has no notes, and only the records' words, in no blocks
 * 1  has only the closed periods' names and times before the count, and no words for copies
 * </pre>
 *
 * An empty stream is a group as they founded it before 0.4.0.
 */
public final class OldLedger implements StateMachine {
    private static final int FIRST_WITH_FORKS = 4;
    private static final int WORDS_WITHOUT_COPIES = 13;
    private static final int READ_ACCOUNTS = 1_024;

    private final String name;
    private final boolean isBackup;
    private final boolean acceptsReplays;
    private OldAccounts accounts = new OldAccounts(Preamble.founding(), false);
    private int version;

    /** The name is the group's or the file's, for a refusal. */
    public OldLedger(String name, boolean isBackup, boolean acceptsReplays) {
        this.name = name;
        this.isBackup = isBackup;
        this.acceptsReplays = acceptsReplays;
    }

    @Override
    public void restore(InputStream stream) throws IOException {
        DataInputStream in = new DataInputStream(new BufferedInputStream(stream));
        in.mark(1);
        if (in.read() < 0) {
            return;
        }
        in.reset();
        version = AccountsFormat.readVersion(in);
        if (version >= AccountsFormat.OLDEST_VERSION) {
            throw new IOException("these accounts are current, and are stored as an earlier release's");
        }
        Periods periods = readPeriods(in);
        UnreconciledRestore doubt = readDoubt(in);
        accounts = version < FIRST_WITH_FORKS
                ? new OldAccounts(new Preamble(periods, doubt, List.of()), false)
                : new OldAccounts(
                        new Preamble(periods, doubt.with(readBasis(in), doubt.limit()), AccountsFormat.readForks(in)),
                        in.readBoolean());
        for (int left = in.readInt(); left > 0; ) {
            Records chunk = switch (version) {
                case 1, 2 -> readFixed(in, Math.min(left, READ_ACCOUNTS));
                case 3 -> OldAccounts.decodeWithoutGaps(AccountsFormat.readBlock(in));
                default -> Records.decode(AccountsFormat.readBlock(in));
            };
            accounts.restore(chunk);
            left -= chunk.size();
        }
    }

    @Override
    public byte[] apply(ByteBuffer entry) {
        return accounts.apply(entry);
    }

    /** Call once, at the end. */
    @Override
    public Snapshot capture() {
        if (accounts.hasUnnotedCredit() && !acceptsReplays) {
            throw new BadInput(name + " gave credit after a restore by a release that noted no receipts, so one that a"
                    + " box sent again cannot be told from a new one: "
                    + (isBackup ? "use a later backup" : "reconcile it and close a period with that release")
                    + ", or add --accept-replays, and such a receipt may be paid twice");
        }
        accounts.finish(isBackup && version < FIRST_WITH_FORKS);
        return new SharedAccounts(accounts).capture();
    }

    private Periods readPeriods(DataInputStream in) throws IOException {
        List<Periods.Closed> closed = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            closed.add(new Periods.Closed(in.readUTF(), in.readLong(), version > 1 ? in.readInt() : 0));
        }
        return version > 1
                ? new Periods(closed, AccountsFormat.readNames(in), in.readBoolean())
                : new Periods(closed, List.of(), false);
    }

    private UnreconciledRestore readDoubt(DataInputStream in) throws IOException {
        if (version > 2) {
            return AccountsFormat.readDoubt(in);
        }
        List<Earned> open = new ArrayList<>();
        if (version == 2) {
            BalanceStream.read(in, (row, _) -> open.add(row));
        }
        return new UnreconciledRestore(open, UnreconciledRestore.Limit.FORGOTTEN, List.of());
    }

    private static UnreconciledRestore.@Nullable Basis readBasis(DataInputStream in) throws IOException {
        if (!in.readBoolean()) {
            return null;
        }
        Ancestry history = new Ancestry(AccountsFormat.readForks(in), in.readLong());
        return new UnreconciledRestore.Basis(
                history, AccountsFormat.readNames(in), in.readBoolean(), in.readBoolean(), 0);
    }

    private Records readFixed(DataInputStream in, int size) throws IOException {
        int words = version > 1 ? Account.WORDS : WORDS_WITHOUT_COPIES;
        byte[] bytes = new byte[size * words * Long.BYTES];
        in.readFully(bytes);
        LongBuffer stored =
                ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
        Records chunk = new Records(size);
        for (int record = 0; record < size; record++) {
            stored.get(chunk.words, record * Account.WORDS, words);
        }
        return chunk;
    }
}
