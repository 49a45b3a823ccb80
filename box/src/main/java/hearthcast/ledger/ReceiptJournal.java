package hearthcast.ledger;

import hearthcast.BadInput;
import hearthcast.core.auth.Receipt;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.zip.CRC32C;

/** The format of a box's receipt file: a magic number, a version, then fixed-size changes, each with a checksum. A
 * rewritten file starts by removing a blank receipt of the highest term, so that the term outlasts its receipts. */
final class ReceiptJournal {
    private static final int MAGIC = 0x48435243; // HCRC
    private static final int VERSION = 1;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int BODY_BYTES = 2 + 2 * Integer.BYTES + 5 * Long.BYTES;
    private static final int CHANGE_BYTES = BODY_BYTES + Integer.BYTES;

    record Change(Receipt receipt, boolean held) {}

    record Contents(Set<Receipt> held, long highestTerm) {}

    private ReceiptJournal() {}

    static byte[] whole(Collection<Receipt> held, long highestTerm) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + (1 + held.size()) * CHANGE_BYTES);
        out.putInt(MAGIC).putInt(VERSION);
        put(out, new Change(new Receipt(0, highestTerm, 0, 0, 0, 0, 0, 0), false));
        held.forEach(receipt -> put(out, new Change(receipt, true)));
        return out.array();
    }

    static byte[] tail(Collection<Change> changes) {
        ByteBuffer out = ByteBuffer.allocate(changes.size() * CHANGE_BYTES);
        changes.forEach(change -> put(out, change));
        return out.array();
    }

    /** Skips whatever is torn or damaged, which at worst loses or repeats that one receipt. */
    static Contents replay(byte[] journal, Path file) {
        ByteBuffer in = ByteBuffer.wrap(journal);
        if (journal.length >= HEADER_BYTES && in.getInt(0) == MAGIC && in.getInt(Integer.BYTES) != VERSION) {
            throw new BadInput(
                    file + " has format version " + in.getInt(Integer.BYTES) + "; this program reads " + VERSION);
        }
        Set<Receipt> held = new LinkedHashSet<>();
        long highestTerm = 0;
        for (int at = HEADER_BYTES; at + CHANGE_BYTES <= journal.length; at += CHANGE_BYTES) {
            if (in.getInt(at + BODY_BYTES) != checksum(in, at)) {
                continue;
            }
            boolean isHeld = in.position(at).get() == 1;
            Receipt receipt = new Receipt(
                    in.getLong(),
                    in.getLong(),
                    in.getInt(),
                    in.getLong(),
                    Byte.toUnsignedInt(in.get()),
                    in.getInt(),
                    in.getLong(),
                    in.getLong());
            highestTerm = Math.max(highestTerm, receipt.term());
            if (isHeld) {
                held.add(receipt);
            } else {
                held.remove(receipt);
            }
        }
        return new Contents(held, highestTerm);
    }

    private static void put(ByteBuffer out, Change change) {
        int at = out.position();
        Receipt receipt = change.receipt();
        out.put((byte) (change.held() ? 1 : 0))
                .putLong(receipt.box())
                .putLong(receipt.term())
                .putInt(receipt.number())
                .putLong(receipt.holder())
                .put((byte) receipt.epoch())
                .putInt(receipt.bytes())
                .putLong(receipt.mint())
                .putLong(receipt.proof())
                .putInt(checksum(out, at));
    }

    private static int checksum(ByteBuffer bytes, int at) {
        CRC32C crc = new CRC32C();
        crc.update(bytes.slice(at, BODY_BYTES));
        return (int) crc.getValue();
    }
}
