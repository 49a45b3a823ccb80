package hearthcast.server.ledger;

import hearthcast.core.ledger.Accounts;
import hearthcast.core.ledger.Ancestry;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Preamble;
import hearthcast.core.ledger.Records;
import hearthcast.core.ledger.UnreconciledRestore;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One group's accounts as a stream, for snapshots and backups: a magic number, a version, the {@link Preamble}, a count,
 * then blocks of encoded {@link Records}, each after its length.
 * Whoever stores the stream adds a checksum.
 */
final class AccountsFormat {
    static final int MAGIC = 0x48434c41; // HCLA
    static final int VERSION = 7;

    /** That of 0.6.0, which has no clock. It is written until the first tick, so that a replica of 0.6.0 can fetch a snapshot. */
    private static final int UNDATED_VERSION = 6;

    /** That of 0.5.0, which has no {@link Moment}. Earlier ones need a migration. */
    static final int OLDEST_VERSION = 5;

    private AccountsFormat() {}

    /** Reads the preamble at once, and the records on demand. */
    static final class Reader implements ChunkSource {
        private final DataInputStream in;
        private final Preamble preamble;
        private int left;

        Reader(InputStream stream) throws IOException {
            in = new DataInputStream(stream);
            int version = readVersion(in);
            if (version < OLDEST_VERSION) {
                throw new IOException("an earlier release wrote these accounts; run `hearthcast migrate`");
            }
            Periods periods = readPeriods(in, version);
            UnreconciledRestore doubt = readDoubt(in);
            preamble = new Preamble(
                    periods,
                    doubt.with(readBasis(in), doubt.limit()),
                    readForks(in),
                    version > UNDATED_VERSION ? in.readInt() : 0);
            left = in.readInt();
        }

        Preamble preamble() {
            return preamble;
        }

        @Override
        public void forEachChunk(Use use) throws IOException {
            while (left > 0) {
                Records chunk = Records.decode(readBlock(in));
                left -= chunk.size();
                use.accept(chunk);
            }
        }
    }

    static void write(SharedAccounts.View view, OutputStream stream) throws IOException {
        DataOutputStream out = new DataOutputStream(stream);
        Preamble preamble = view.preamble();
        out.writeInt(MAGIC);
        out.writeInt(preamble.ticks() > 0 ? VERSION : UNDATED_VERSION);
        writePeriods(preamble.periods(), out);
        writeDoubt(preamble.doubt(), out);
        writeBasis(preamble.doubt().basis(), out);
        writeForks(preamble.forks(), out);
        if (preamble.ticks() > 0) {
            out.writeInt(preamble.ticks());
        }
        out.writeInt(view.size());
        view.forEachChunk(chunk -> {
            byte[] block = chunk.encode();
            out.writeInt(block.length);
            out.write(block);
        });
    }

    static Accounts read(InputStream stream) throws IOException {
        Reader reader = new Reader(stream);
        Accounts accounts = new Accounts(reader.preamble());
        reader.forEachChunk(accounts::restore);
        return accounts;
    }

    /** Refuses a later one than this program's. */
    static int readVersion(DataInputStream in) throws IOException {
        if (in.readInt() != MAGIC) {
            throw new IOException("these are not a ledger's accounts");
        }
        int version = in.readInt();
        if (version < 1 || version > VERSION) {
            throw new IOException("the accounts have format version " + version + "; this program reads " + VERSION);
        }
        return version;
    }

    private static void writePeriods(Periods periods, DataOutputStream out) throws IOException {
        out.writeInt(periods.closed().size());
        for (Periods.Closed period : periods.closed()) {
            out.writeUTF(period.name());
            out.writeLong(period.atMs());
            out.writeInt(period.groups());
            out.writeLong(period.ceilingBytes());
        }
        writeNames(periods.forgotten(), out);
        out.writeBoolean(periods.inDoubt());
        out.writeLong(periods.began().ledgerMs());
        out.writeLong(periods.began().operatorMs());
    }

    private static void writeDoubt(UnreconciledRestore doubt, DataOutputStream out) throws IOException {
        List<UnreconciledRestore.Note> notes = doubt.notes();
        BalanceStream.write(doubt.open(), out);
        out.writeByte(doubt.limit().ordinal());
        BalanceStream.write(notes.stream().map(UnreconciledRestore.Note::credit).toList(), out);
        for (UnreconciledRestore.Note note : notes) {
            out.writeLong(note.term());
            out.writeByte(note.depth());
            out.writeInt(note.number());
            out.writeByte(note.form());
            out.writeBoolean(note.isCarried());
        }
    }

    static UnreconciledRestore readDoubt(DataInputStream in) throws IOException {
        List<Earned> open = new ArrayList<>();
        BalanceStream.read(in, (row, _) -> open.add(row));
        UnreconciledRestore.Limit limit = UnreconciledRestore.Limit.values()[in.readByte()];
        List<Earned> credits = new ArrayList<>();
        BalanceStream.read(in, (row, _) -> credits.add(row));
        List<UnreconciledRestore.Note> notes = new ArrayList<>();
        for (Earned credit : credits) {
            notes.add(new UnreconciledRestore.Note(
                    credit, in.readLong(), in.readByte(), in.readInt(), in.readByte(), in.readBoolean()));
        }
        return new UnreconciledRestore(open, limit, notes);
    }

    private static void writeBasis(UnreconciledRestore.@Nullable Basis basis, DataOutputStream out) throws IOException {
        out.writeBoolean(basis != null);
        if (basis != null) {
            writeForks(basis.history().forks(), out);
            out.writeLong(basis.history().receipts());
            writeNames(basis.unchecked(), out);
            out.writeBoolean(basis.acceptsReplays());
            out.writeBoolean(basis.isCaughtUp());
            out.writeInt(basis.adopted());
        }
    }

    private static UnreconciledRestore.@Nullable Basis readBasis(DataInputStream in) throws IOException {
        return in.readBoolean()
                ? new UnreconciledRestore.Basis(
                        new Ancestry(readForks(in), in.readLong()),
                        readNames(in),
                        in.readBoolean(),
                        in.readBoolean(),
                        in.readInt())
                : null;
    }

    static void writeForks(List<Ancestry.Fork> forks, DataOutputStream out) throws IOException {
        out.writeInt(forks.size());
        for (Ancestry.Fork fork : forks) {
            out.writeLong(fork.receipts());
            out.writeLong(fork.name());
        }
    }

    static List<Ancestry.Fork> readForks(DataInputStream in) throws IOException {
        List<Ancestry.Fork> forks = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            forks.add(new Ancestry.Fork(in.readLong(), in.readLong()));
        }
        return List.copyOf(forks);
    }

    private static void writeNames(List<String> names, DataOutputStream out) throws IOException {
        out.writeInt(names.size());
        for (String name : names) {
            out.writeUTF(name);
        }
    }

    static List<String> readNames(DataInputStream in) throws IOException {
        List<String> names = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            names.add(in.readUTF());
        }
        return List.copyOf(names);
    }

    private static Periods readPeriods(DataInputStream in, int version) throws IOException {
        List<Periods.Closed> closed = new ArrayList<>();
        for (int left = in.readInt(); left > 0; left--) {
            closed.add(new Periods.Closed(in.readUTF(), in.readLong(), in.readInt(), in.readLong()));
        }
        return version == OLDEST_VERSION
                ? new Periods(closed, readNames(in), in.readBoolean())
                : new Periods(closed, readNames(in), in.readBoolean(), new Moment(in.readLong(), in.readLong()));
    }

    static ByteBuffer readBlock(DataInputStream in) throws IOException {
        int length = in.readInt();
        byte[] block = in.readNBytes(length);
        if (block.length < length) {
            throw new EOFException();
        }
        return ByteBuffer.wrap(block);
    }
}
