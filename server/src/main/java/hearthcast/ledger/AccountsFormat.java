package hearthcast.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Periods;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * One group's accounts as a stream, for snapshots and backups: a magic number, a version, the {@link Periods}, the
 * credit in doubt, a count, then each {@link Account}'s words, little-endian. Version 1 has only the closed periods' names
 * and times, and no words for copies. Whoever stores the stream adds a checksum.
 */
final class AccountsFormat {
    private static final int MAGIC = 0x48434c41; // HCLA
    private static final int VERSION = 2;
    private static final int READ_ACCOUNTS = 1_024;

    private AccountsFormat() {}

    static void write(SharedAccounts.View view, OutputStream stream) throws IOException {
        DataOutputStream out = new DataOutputStream(stream);
        out.writeInt(MAGIC);
        out.writeInt(VERSION);
        out.writeInt(view.periods().closed().size());
        for (Periods.Closed period : view.periods().closed()) {
            out.writeUTF(period.name());
            out.writeLong(period.atMs());
            out.writeInt(period.groups());
        }
        out.writeInt(view.periods().forgotten().size());
        for (String name : view.periods().forgotten()) {
            out.writeUTF(name);
        }
        out.writeBoolean(view.periods().inDoubt());
        BalanceStream.write(view.doubtful(), out);
        out.writeInt(view.size());
        byte[] bytes = {};
        for (long[] chunk = view.next(); chunk.length > 0; chunk = view.next()) {
            int length = chunk.length * Long.BYTES;
            if (bytes.length < length) {
                bytes = new byte[length];
            }
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().put(chunk);
            out.write(bytes, 0, length);
        }
    }

    /** An empty stream is the ledger of a group that has just been founded. */
    static Accounts read(InputStream stream) throws IOException {
        return read(stream, Accounts::restore);
    }

    /** If these accounts know a period that {@code earlier} does not, tells it which leases they had credited. */
    static Accounts passOnLeases(InputStream stream, Accounts earlier) throws IOException {
        Periods known = earlier.periods();
        read(stream, (later, chunk) -> {
            if (later.periods().hasMoreThan(known)) {
                earlier.rememberLeases(chunk);
            }
        });
        return earlier;
    }

    private static Accounts read(InputStream stream, BiConsumer<Accounts, long[]> chunks) throws IOException {
        DataInputStream in = new DataInputStream(stream);
        byte[] magic = in.readNBytes(Integer.BYTES);
        if (magic.length == 0) {
            return new Accounts();
        }
        if (magic.length < Integer.BYTES || ByteBuffer.wrap(magic).getInt() != MAGIC) {
            throw new IOException("these are not a ledger's accounts");
        }
        int version = in.readInt();
        if (version < 1 || version > VERSION) {
            throw new IOException("the accounts have format version " + version + "; this program reads " + VERSION);
        }
        Periods periods = readPeriods(in, version);
        List<Earned> doubtful = new ArrayList<>();
        if (version > 1) {
            BalanceStream.read(in, doubtful::add);
        }
        Accounts accounts = new Accounts(periods, doubtful);
        readAccounts(
                in,
                version > 1 ? Account.WORDS : Account.WORDS_WITHOUT_COPIES,
                chunk -> chunks.accept(accounts, chunk));
        return accounts;
    }

    private static Periods readPeriods(DataInputStream in, int version) throws IOException {
        List<Periods.Closed> closed = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            closed.add(new Periods.Closed(in.readUTF(), in.readLong(), version > 1 ? in.readInt() : 0));
        }
        List<String> forgotten = new ArrayList<>();
        for (int left = version > 1 ? in.readInt() : 0; left > 0; left--) {
            forgotten.add(in.readUTF());
        }
        return new Periods(closed, forgotten, version > 1 && in.readBoolean());
    }

    private static void readAccounts(DataInputStream in, int words, Consumer<long[]> chunks) throws IOException {
        byte[] bytes = new byte[READ_ACCOUNTS * words * Long.BYTES];
        for (int left = in.readInt(); left > 0; left -= READ_ACCOUNTS) {
            int records = Math.min(left, READ_ACCOUNTS);
            in.readFully(bytes, 0, records * words * Long.BYTES);
            LongBuffer stored =
                    ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer();
            long[] chunk = new long[records * Account.WORDS];
            for (int record = 0; record < records; record++) {
                stored.get(chunk, record * Account.WORDS, words);
            }
            chunks.accept(chunk);
        }
    }
}
