package hearthcast.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Periods;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;

/**
 * One group's accounts as a stream, for snapshots and backups: a magic number, a version, the closed periods, a count,
 * then each {@link Account}'s words, little-endian. Whoever stores the stream adds a checksum.
 */
final class AccountsFormat {
    private static final int MAGIC = 0x48434c41; // HCLA
    private static final int VERSION = 1;
    private static final int ACCOUNT_BYTES = Account.WORDS * Long.BYTES;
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
        }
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
        DataInputStream in = new DataInputStream(stream);
        byte[] magic = in.readNBytes(Integer.BYTES);
        if (magic.length == 0) {
            return new Accounts();
        }
        if (magic.length < Integer.BYTES || ByteBuffer.wrap(magic).getInt() != MAGIC) {
            throw new IOException("these are not a ledger's accounts");
        }
        int version = in.readInt();
        if (version != VERSION) {
            throw new IOException("the accounts have format version " + version + "; this program reads " + VERSION);
        }
        List<Periods.Closed> closed = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            closed.add(new Periods.Closed(in.readUTF(), in.readLong()));
        }
        Accounts accounts = new Accounts(new Periods(closed));
        byte[] bytes = new byte[READ_ACCOUNTS * ACCOUNT_BYTES];
        for (int left = in.readInt(); left > 0; left -= READ_ACCOUNTS) {
            long[] chunk = new long[Math.min(left, READ_ACCOUNTS) * Account.WORDS];
            in.readFully(bytes, 0, chunk.length * Long.BYTES);
            ByteBuffer.wrap(bytes).order(ByteOrder.LITTLE_ENDIAN).asLongBuffer().get(chunk);
            accounts.restore(chunk);
        }
        return accounts;
    }
}
