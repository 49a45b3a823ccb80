package hearthcast.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Records;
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
 * credit in doubt, a count, then each {@link Account}'s words and its older marks after their count, little-endian.
 * Version 2 has no older marks. Version 1 also has only the closed periods' names and times, and no words for copies.
 * Whoever stores the stream adds a checksum.
 */
final class AccountsFormat {
    private static final int MAGIC = 0x48434c41; // HCLA
    private static final int VERSION = 3;
    private static final int READ_ACCOUNTS = 1_024;
    private static final int BLOCK_BYTES = 1 << 17;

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
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES).order(ByteOrder.LITTLE_ENDIAN);
        for (Records chunk = view.next(); chunk.size() > 0; chunk = view.next()) {
            for (int record = 0; record < chunk.size(); record++) {
                byte[] marks = chunk.olderMarks[record];
                if (block.remaining() < Account.WORDS * Long.BYTES + Character.BYTES + marks.length) {
                    out.write(block.array(), 0, block.position());
                    block.clear();
                }
                for (int word = 0; word < Account.WORDS; word++) {
                    block.putLong(chunk.words[record * Account.WORDS + word]);
                }
                block.putChar((char) marks.length).put(marks);
            }
        }
        out.write(block.array(), 0, block.position());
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

    private static Accounts read(InputStream stream, BiConsumer<Accounts, Records> chunks) throws IOException {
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
        readAccounts(in, version, chunk -> chunks.accept(accounts, chunk));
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

    private static void readAccounts(DataInputStream in, int version, Consumer<Records> chunks) throws IOException {
        int words = version > 1 ? Account.WORDS : Account.WORDS_WITHOUT_COPIES;
        ByteBuffer stored = ByteBuffer.allocate(words * Long.BYTES + (version > 2 ? Character.BYTES : 0))
                .order(ByteOrder.LITTLE_ENDIAN);
        LongBuffer storedWords = stored.asLongBuffer();
        for (int left = in.readInt(); left > 0; left -= READ_ACCOUNTS) {
            Records chunk = new Records(Math.min(left, READ_ACCOUNTS));
            for (int record = 0; record < chunk.size(); record++) {
                in.readFully(stored.array());
                storedWords.get(0, chunk.words, record * Account.WORDS, words);
                int marks = version > 2 ? stored.getChar(words * Long.BYTES) : 0;
                if (marks > 0) {
                    chunk.olderMarks[record] = new byte[marks];
                    in.readFully(chunk.olderMarks[record]);
                }
            }
            chunks.accept(chunk);
        }
    }
}
