package hearthcast.server.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Conduct;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.PayBounds;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Statement;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Rows of credit as a stream: a version, then blocks of box, receipts, bytes and copies' bytes, each after its count. Version 3 is for
 * a period: it has the {@link PayBounds} before the blocks, and a {@link Conduct} after each row. The rows are the whole credit,
 * whatever is held.
 */
final class BalanceStream {
    private static final int PLAIN = 2;
    private static final int OF_PERIOD = 3;
    private static final int CREDIT_WORDS = 4;
    private static final int BLOCK_ROWS = 1_024;
    private static final int END = -1;

    private BalanceStream() {}

    /** Writes all the credit of every account that has any. */
    static void writeTotals(ChunkSource accounts, OutputStream out) throws IOException {
        out.write(PLAIN);
        writeBlocks(PLAIN, accounts, account -> new Statement(account.total()), out);
    }

    /** The same for one closed period, which the accounts must still hold. */
    static void writePeriod(ChunkSource accounts, Periods periods, int period, OutputStream stream) throws IOException {
        PayBounds bounds = periods.closed().get(period).bounds();
        DataOutputStream out = new DataOutputStream(stream);
        out.write(OF_PERIOD);
        out.writeLong(bounds.ceilingBytes());
        out.writeLong(bounds.householdBytes());
        writeBlocks(OF_PERIOD, accounts, account -> account.statement(period, bounds), out);
    }

    static void write(List<Earned> rows, OutputStream out) throws IOException {
        out.write(PLAIN);
        for (int from = 0; from < rows.size(); from += BLOCK_ROWS) {
            List<Earned> block = rows.subList(from, Math.min(from + BLOCK_ROWS, rows.size()));
            writeBlock(PLAIN, block.stream().map(Statement::new).toList(), out);
        }
        new DataOutputStream(out).writeInt(END);
    }

    static void read(InputStream stream, Consumer<Statement> rows) throws IOException {
        DataInputStream in = new DataInputStream(stream);
        int version = in.readByte();
        if (version != PLAIN && version != OF_PERIOD) {
            throw new IOException("the export has format version " + version + "; this program reads " + OF_PERIOD);
        }
        PayBounds bounds = version == PLAIN ? PayBounds.NONE : new PayBounds(in.readLong(), in.readLong());
        for (int count = in.readInt(); count != END; count = in.readInt()) {
            byte[] bytes = new byte[count * rowBytes(version)];
            in.readFully(bytes);
            for (LongBuffer block = ByteBuffer.wrap(bytes).asLongBuffer(); block.hasRemaining(); ) {
                Earned credit = new Earned(block.get(), block.get(), block.get(), block.get());
                rows.accept(new Statement(credit, version == PLAIN ? Conduct.NONE : Conduct.read(block), bounds));
            }
        }
    }

    private static void writeBlocks(
            int version, ChunkSource accounts, Function<Account, Statement> part, OutputStream out) throws IOException {
        accounts.forEachChunk(chunk -> writeBlock(
                version,
                chunk.accounts().map(part).filter(row -> !row.isEmpty()).toList(),
                out));
        new DataOutputStream(out).writeInt(END);
    }

    private static void writeBlock(int version, List<Statement> rows, OutputStream out) throws IOException {
        ByteBuffer bytes = ByteBuffer.allocate(Integer.BYTES + rows.size() * rowBytes(version));
        LongBuffer block = bytes.putInt(rows.size()).asLongBuffer();
        for (Statement row : rows) {
            Earned credit = row.credit();
            block.put(credit.box()).put(credit.receipts()).put(credit.bytes()).put(credit.copyBytes());
            if (version == OF_PERIOD) {
                row.conduct().write(block);
            }
        }
        out.write(bytes.array());
    }

    private static int rowBytes(int version) {
        return Long.BYTES * (CREDIT_WORDS + (version == PLAIN ? 0 : Conduct.WORDS));
    }
}
