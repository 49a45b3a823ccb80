package hearthcast.box.receipts;

import hearthcast.BadInput;
import hearthcast.common.io.Crc;
import hearthcast.core.ledger.SingleProofs;
import hearthcast.protocol.auth.Receipt;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The format of a box's receipt file: a magic number, a version, then fixed-size changes, each with a checksum. Those of
 * version 1 end before the form. A rewritten file starts by removing a blank receipt of the highest term, so
 * that the term outlasts its receipts.
 */
final class ReceiptJournal {
    private static final int MAGIC = 0x48435243; // HCRC
    private static final int VERSION = 2;
    private static final int HEADER_BYTES = 2 * Integer.BYTES;
    private static final int FIRST_BODY_BYTES = 2 + 2 * Integer.BYTES + 5 * Long.BYTES;
    private static final int BODY_BYTES = FIRST_BODY_BYTES + 1;
    private static final int CHANGE_BYTES = BODY_BYTES + Integer.BYTES;

    /** The ordinals are stored. Releases up to 0.5.0 take the last for a removal, of a receipt that is not there. */
    enum Kind {
        REMOVED,
        HELD,

        /** One of the {@link SingleProofs}. It counts while a total of its grant is held. */
        SINGLE
    }

    record Change(Receipt receipt, Kind kind) {}

    /** What a file holds, and how many of its changes were read and skipped. */
    record Contents(Set<Receipt> held, List<Receipt> singles, long highestTerm, int sound, int damaged) {}

    private ReceiptJournal() {}

    static byte[] whole(Collection<Receipt> held, Collection<Receipt> singles, long highestTerm) {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES + (1 + held.size() + singles.size()) * CHANGE_BYTES);
        out.putInt(MAGIC).putInt(VERSION);
        put(out, new Change(new Receipt(0, highestTerm, 0, 0, 0, 0, 0, 0, Receipt.SINGLE), Kind.REMOVED));
        held.forEach(receipt -> put(out, new Change(receipt, Kind.HELD)));
        singles.forEach(receipt -> put(out, new Change(receipt, Kind.SINGLE)));
        return out.array();
    }

    static byte[] tail(Collection<Change> changes) {
        ByteBuffer out = ByteBuffer.allocate(changes.size() * CHANGE_BYTES);
        changes.forEach(change -> put(out, change));
        return out.array();
    }

    /**
     * Skips whatever is torn or damaged, which at worst loses or repeats that one receipt. The header has no checksum, so
     * the changes' own decide the version.
     */
    static Contents replay(byte[] journal, Path file) {
        ByteBuffer in = ByteBuffer.wrap(journal);
        Contents current = replay(in, BODY_BYTES);
        Contents first = replay(in, FIRST_BODY_BYTES);
        Contents contents = first.sound() > current.sound() ? first : current;
        if (contents.sound() == 0
                && journal.length >= HEADER_BYTES
                && in.getInt(0) == MAGIC
                && in.getInt(Integer.BYTES) > VERSION) {
            throw new BadInput(
                    file + " has format version " + in.getInt(Integer.BYTES) + "; this program reads " + VERSION);
        }
        return contents;
    }

    private static Contents replay(ByteBuffer in, int bodyBytes) {
        Set<Receipt> held = new LinkedHashSet<>();
        SingleProofs singles = new SingleProofs();
        long highestTerm = 0;
        int sound = 0;
        int damaged = 0;
        int changeBytes = bodyBytes + Integer.BYTES;
        for (int at = HEADER_BYTES; at + changeBytes <= in.limit(); at += changeBytes) {
            if (in.getInt(at + bodyBytes) != Crc.of(in.slice(at, bodyBytes))) {
                damaged++;
                continue;
            }
            sound++;
            Change change = get(in.slice(at, bodyBytes));
            highestTerm = Math.max(highestTerm, change.receipt().term());
            switch (change.kind()) {
                case REMOVED -> held.remove(change.receipt());
                case HELD -> held.add(change.receipt());
                case SINGLE -> singles.add(change.receipt());
            }
        }
        List<Receipt> needed = held.stream()
                .filter(Receipt::isTotal)
                .flatMap(total -> singles.take(total).stream())
                .toList();
        return new Contents(held, needed, highestTerm, sound, damaged);
    }

    private static Change get(ByteBuffer body) {
        Kind kind = Kind.values()[body.get()];
        Receipt receipt = new Receipt(
                body.getLong(),
                body.getLong(),
                body.getInt(),
                body.getLong(),
                Byte.toUnsignedInt(body.get()),
                body.getInt(),
                body.getLong(),
                body.getLong(),
                body.hasRemaining() ? Byte.toUnsignedInt(body.get()) : Receipt.SINGLE);
        return new Change(receipt, kind);
    }

    private static void put(ByteBuffer out, Change change) {
        int at = out.position();
        Receipt receipt = change.receipt();
        out.put((byte) change.kind().ordinal())
                .putLong(receipt.box())
                .putLong(receipt.term())
                .putInt(receipt.number())
                .putLong(receipt.holder())
                .put((byte) receipt.epoch())
                .putInt(receipt.bytes())
                .putLong(receipt.mint())
                .putLong(receipt.proof())
                .put((byte) receipt.form())
                .putInt(Crc.of(out.slice(at, BODY_BYTES)));
    }
}
