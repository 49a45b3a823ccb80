package hearthcast.ledger;

import hearthcast.core.ledger.Account;
import hearthcast.core.ledger.Balance;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** An export on its way from the leader: a version, then blocks of box, receipts and bytes, each after its count. */
final class BalanceStream {
    private static final int VERSION = 1;
    private static final int ROW_BYTES = 3 * Long.BYTES;

    private BalanceStream() {}

    /** Writes the totals of every box that was credited in the period, or at any time. */
    static void write(SharedAccounts.View view, OptionalInt period, OutputStream out) throws IOException {
        out.write(VERSION);
        Account account = new Account();
        for (long[] chunk = view.next(); chunk.length > 0; chunk = view.next()) {
            int records = chunk.length / Account.WORDS;
            ByteBuffer block =
                    ByteBuffer.allocate(Integer.BYTES + records * ROW_BYTES).putInt(0);
            for (int record = 0; record < records; record++) {
                account.wrap(chunk, record);
                long receipts = period.isEmpty() ? account.receipts() : account.receiptsIn(period.getAsInt());
                long bytes = period.isEmpty() ? account.bytes() : account.bytesIn(period.getAsInt());
                if (receipts > 0) {
                    block.putLong(account.box()).putLong(receipts).putLong(bytes);
                }
            }
            out.write(block.putInt(0, block.position() / ROW_BYTES).array(), 0, block.position());
        }
        out.write(ByteBuffer.allocate(Integer.BYTES).putInt(-1).array());
    }

    static void read(InputStream stream, Consumer<Balance> rows) throws IOException {
        DataInputStream in = new DataInputStream(stream);
        int version = in.readByte();
        if (version != VERSION) {
            throw new IOException("the export has format version " + version + "; this program reads " + VERSION);
        }
        for (int count = in.readInt(); count >= 0; count = in.readInt()) {
            ByteBuffer block = ByteBuffer.allocate(count * ROW_BYTES);
            in.readFully(block.array());
            while (block.hasRemaining()) {
                rows.accept(new Balance(block.getLong(), block.getLong(), block.getLong()));
            }
        }
    }
}
