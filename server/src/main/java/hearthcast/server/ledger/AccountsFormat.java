package hearthcast.server.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Doubt;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Records;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiPredicate;
import java.util.function.Predicate;

/**
 * One group's accounts as a stream, for snapshots and backups: a magic number, a version, the {@link Periods}, the
 * {@link Doubt}, a count, then blocks of encoded {@link Records}, each after its length. Version 2 has no notes, and only
 * the records' words. Version 1 also has only the closed periods' names and times, and no words for copies. Whoever stores
 * the stream adds a checksum.
 */
final class AccountsFormat {
    private static final int MAGIC = 0x48434c41; // HCLA
    private static final int VERSION = 3;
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
        writeDoubt(view.doubt(), out);
        out.writeInt(view.size());
        for (Records chunk = view.next(); chunk.size() > 0; chunk = view.next()) {
            byte[] block = chunk.encode();
            out.writeInt(block.length);
            out.write(block);
        }
    }

    /** An empty stream is the ledger of a group that has just been founded. */
    static Accounts read(InputStream stream) throws IOException {
        return read(stream, (accounts, chunk) -> {
            accounts.restore(chunk);
            return true;
        });
    }

    /** Hands on the records for as long as they are wanted, if their periods are. Returns those. */
    static Periods readIf(InputStream stream, Predicate<Periods> isWanted, Predicate<Records> chunks)
            throws IOException {
        return read(stream, (later, chunk) -> isWanted.test(later.periods()) && chunks.test(chunk))
                .periods();
    }

    private static void writeDoubt(Doubt doubt, DataOutputStream out) throws IOException {
        List<Doubt.Note> notes = doubt.notes();
        BalanceStream.write(doubt.open(), out);
        out.writeByte(doubt.limit().ordinal());
        BalanceStream.write(notes.stream().map(Doubt.Note::credit).toList(), out);
        for (Doubt.Note note : notes) {
            out.writeLong(note.term());
            out.writeByte(note.depth());
            out.writeInt(note.number());
            out.writeBoolean(note.ofRun());
            out.writeBoolean(note.isCarried());
        }
    }

    private static Doubt readDoubt(DataInputStream in, int version) throws IOException {
        List<Earned> open = new ArrayList<>();
        if (version > 1) {
            BalanceStream.read(in, open::add);
        }
        if (version < 3) {
            return new Doubt(open, Doubt.Limit.FORGOTTEN, List.of());
        }
        Doubt.Limit limit = Doubt.Limit.values()[in.readByte()];
        List<Earned> credits = new ArrayList<>();
        BalanceStream.read(in, credits::add);
        List<Doubt.Note> notes = new ArrayList<>();
        for (Earned credit : credits) {
            notes.add(new Doubt.Note(
                    credit, in.readLong(), in.readByte(), in.readInt(), in.readBoolean(), in.readBoolean()));
        }
        return new Doubt(open, limit, notes);
    }

    private static Accounts read(InputStream stream, BiPredicate<Accounts, Records> chunks) throws IOException {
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
        Accounts accounts = new Accounts(readPeriods(in, version), readDoubt(in, version));
        for (int left = in.readInt(); left > 0; ) {
            Records chunk = version < 3 ? readFixed(in, version, Math.min(left, READ_ACCOUNTS)) : readBlock(in);
            left = chunks.test(accounts, chunk) ? left - chunk.size() : 0;
        }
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

    private static Records readBlock(DataInputStream in) throws IOException {
        int length = in.readInt();
        byte[] block = in.readNBytes(length);
        if (block.length < length) {
            throw new EOFException();
        }
        return Records.decode(ByteBuffer.wrap(block));
    }

    private static Records readFixed(DataInputStream in, int version, int size) throws IOException {
        int words = version > 1 ? Account.WORDS : Account.WORDS_WITHOUT_COPIES;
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
