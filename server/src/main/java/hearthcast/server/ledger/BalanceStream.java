package hearthcast.server.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Ancestry;
import hearthcast.core.ledger.Earned;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import hearthcast.core.ledger.Preamble;
import java.io.ByteArrayInputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;

/**
 * Rows of credit as a stream: a version, in version 3 a period's ceiling, then blocks of box, receipts, bytes and copies' bytes,
 * each after its count. The rows are the whole credit, whatever the ceiling. Since 0.6.0 a period's {@link Ending} follows.
 */
final class BalanceStream {
    private static final int VERSION = 2;
    private static final int WITH_CEILING = 3;
    private static final int ROW_BYTES = 4 * Long.BYTES;
    private static final int BLOCK_ROWS = 1_024;
    private static final int END = -1;

    /**
     * When a period was closed, and in which history.
     *
     * @param history where the accounts stood at that close, or at some time after it
     */
    record Ending(Moment at, long ceilingBytes, Ancestry history) {}

    private BalanceStream() {}

    /** Writes all the credit of every account that has any. */
    static void writeTotals(ChunkSource accounts, OutputStream out) throws IOException {
        out.write(VERSION);
        writeBlocks(accounts, Account::total, out);
    }

    /** The same for one closed period, which the accounts must still hold. */
    static void writePeriod(ChunkSource accounts, Preamble preamble, int period, OutputStream out) throws IOException {
        Periods.Closed closed = preamble.periods().closed().get(period);
        DataOutputStream data = new DataOutputStream(out);
        data.write(WITH_CEILING);
        data.writeLong(closed.ceilingBytes());
        long[] receipts = {0};
        ChunkSource counted = use -> accounts.forEachChunk(chunk -> {
            receipts[0] += chunk.receipts();
            use.accept(chunk);
        });
        writeBlocks(counted, account -> account.in(period), out);
        data.writeLong(closed.atMs());
        AccountsFormat.writeForks(preamble.forks(), data);
        data.writeLong(receipts[0]);
    }

    /** Reads a whole period. Empty for one that an earlier release saved. */
    static Optional<Ending> readEnding(InputStream stream) throws IOException {
        long ceilingBytes = read(stream, (_, _) -> {});
        DataInputStream in = new DataInputStream(new ByteArrayInputStream(stream.readAllBytes()));
        return in.available() == 0
                ? Optional.empty()
                : Optional.of(new Ending(
                        new Moment(in.readLong(), 0),
                        ceilingBytes,
                        new Ancestry(AccountsFormat.readForks(in), in.readLong())));
    }

    private static void writeBlocks(ChunkSource accounts, Function<Account, Earned> part, OutputStream out)
            throws IOException {
        accounts.forEachChunk(chunk -> {
            List<Earned> rows = new ArrayList<>();
            for (int record = 0; record < chunk.size(); record++) {
                Account account = new Account(chunk, record);
                if (account.isAccount()) {
                    rows.add(part.apply(account));
                }
            }
            rows.removeIf(row -> row.receipts() == 0);
            writeBlock(rows.size(), rows, out);
        });
        writeBlock(END, List.of(), out);
    }

    static void write(List<Earned> rows, OutputStream out) throws IOException {
        out.write(VERSION);
        for (int from = 0; from < rows.size(); from += BLOCK_ROWS) {
            List<Earned> block = rows.subList(from, Math.min(from + BLOCK_ROWS, rows.size()));
            writeBlock(block.size(), block, out);
        }
        writeBlock(END, List.of(), out);
    }

    /** Returns the ceiling. */
    static long read(InputStream stream, Payouts.Pass rows) throws IOException {
        DataInputStream in = new DataInputStream(stream);
        int version = in.readByte();
        if (version != VERSION && version != WITH_CEILING) {
            throw new IOException("the export has format version " + version + "; this program reads " + WITH_CEILING);
        }
        long ceilingBytes = version == WITH_CEILING ? in.readLong() : Periods.Closed.NO_CEILING;
        for (int count = in.readInt(); count != END; count = in.readInt()) {
            ByteBuffer block = ByteBuffer.allocate(count * ROW_BYTES);
            in.readFully(block.array());
            while (block.hasRemaining()) {
                rows.accept(
                        new Earned(block.getLong(), block.getLong(), block.getLong(), block.getLong()), ceilingBytes);
            }
        }
        return ceilingBytes;
    }

    private static void writeBlock(int count, List<Earned> rows, OutputStream out) throws IOException {
        ByteBuffer block =
                ByteBuffer.allocate(Integer.BYTES + rows.size() * ROW_BYTES).putInt(count);
        rows.forEach(row -> block.putLong(row.box())
                .putLong(row.receipts())
                .putLong(row.bytes())
                .putLong(row.copyBytes()));
        out.write(block.array());
    }
}
