package hearthcast.core.auth;

import hearthcast.core.transfer.Chunks;
import java.nio.ByteBuffer;

/**
 * A lease as its holder shows it to the box or origin. Box, term and number identify it.
 *
 * @param box the source, or {@link HomeId#ORIGIN}
 * @param expiresUs on the source's clock
 * @param chunks the most chunks that the holder may take
 * @param epoch the holder's key epoch
 * @param secret known to the holder and the source, which encrypt the transfer under it; never shown
 */
public record Ticket(
        long box,
        long term,
        int number,
        long holder,
        long segment,
        long expiresUs,
        int chunks,
        int epoch,
        long mint,
        long seal,
        Key secret) {
    public static final int BYTES = 62;

    /** A ticket as it is shown, without its secret. */
    public Ticket(
            long box,
            long term,
            int number,
            long holder,
            long segment,
            long expiresUs,
            int chunks,
            int epoch,
            long mint,
            long seal) {
        this(box, term, number, holder, segment, expiresUs, chunks, epoch, mint, seal, Key.ZERO);
    }

    public Ticket withSecret(Key key) {
        return new Ticket(box, term, number, holder, segment, expiresUs, chunks, epoch, mint, seal, key);
    }

    public boolean isCentral() {
        return box == HomeId.ORIGIN;
    }

    /** Whether chunks {@code first} up to, not including, {@code end} are a range that this lease allows. */
    public boolean covers(int first, int end) {
        return first >= 0 && first < end && end <= Chunks.COUNT && end - first <= chunks;
    }

    /** Whether a scheduler made this ticket for the source whose key {@code mac} is using. */
    public boolean isSealed(Mac mac) {
        return mac.seal(term, number, holder, segment, expiresUs, terms(chunks, epoch), mint) == seal;
    }

    /** Packs the small fields for {@link Mac#seal}. */
    public static int terms(int chunks, int epoch) {
        return chunks << 8 | epoch;
    }

    public byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(box)
                .putLong(term)
                .putInt(number)
                .putLong(holder)
                .putLong(segment)
                .putLong(expiresUs)
                .put((byte) chunks)
                .put((byte) epoch)
                .putLong(mint)
                .putLong(seal)
                .array();
    }

    /** Reads exactly {@link #BYTES} bytes. */
    public static Ticket fromBytes(byte[] bytes) {
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Ticket(
                in.getLong(),
                in.getLong(),
                in.getInt(),
                in.getLong(),
                in.getLong(),
                in.getLong(),
                in.get() & 0xff,
                in.get() & 0xff,
                in.getLong(),
                in.getLong());
    }
}
