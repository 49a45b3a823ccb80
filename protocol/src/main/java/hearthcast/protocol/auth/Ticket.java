package hearthcast.protocol.auth;

import java.nio.ByteBuffer;

/**
 * A holder's bid for a lease, which opens a transfer. The holder makes it under the key of a {@link Grant} or a
 * {@link Pass}, and it becomes a lease when the source takes it up. Box, term and number identify a box's lease.
 *
 * @param box the source, or {@link HomeId#ORIGIN}
 * @param expiresUs when the pass ends; 0 for a box
 * @param chunks the most chunks that the holder may take
 * @param epoch the holder's key epoch
 * @param mint the grant's mint, or the pass's standing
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
        Plea plea,
        long seal,
        Key secret) {
    /** How many chunks a segment has, of which a ticket names a range. */
    public static final int CHUNKS = Integer.SIZE;

    public static final int BYTES = 72;

    /** A ticket with no plea and no secret. */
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
        this(box, term, number, holder, segment, expiresUs, chunks, epoch, mint, Plea.NONE, seal, Key.ZERO);
    }

    public Ticket withSecret(Key key) {
        return with(plea, seal, key);
    }

    /**
     * Sealed, and with its secret.
     *
     * @param mac using the key of the grant or pass
     * @param token what the box sent to the holder's address; 0 for an origin
     */
    public Ticket signed(Plea made, Mac mac, long token) {
        long sealed = mac.seal(with(made, 0, Key.ZERO), token);
        return with(made, sealed, mac.secret(sealed));
    }

    /** Whether it was {@link #signed} with this key and token. */
    public boolean isSigned(Mac mac, long token) {
        return mac.seal(this, token) == seal;
    }

    public boolean isCentral() {
        return box == HomeId.ORIGIN;
    }

    /** Whether chunks {@code first} up to, not including, {@code end} are a range that this ticket allows. Only boxes have parity. */
    public boolean covers(int first, int end) {
        return first >= 0 && first < end && end <= (isCentral() ? CHUNKS : 2 * CHUNKS) && end - first <= chunks;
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
                .putInt(plea.serial())
                .put((byte) plea.rank().ordinal())
                .putInt(plea.dueUs())
                .put((byte) (plea.late() ? 1 : 0))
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
                new Plea(in.getInt(), Rank.of(in.get()), in.getInt(), in.get() != 0),
                in.getLong(),
                Key.ZERO);
    }

    private Ticket with(Plea newPlea, long newSeal, Key key) {
        return new Ticket(box, term, number, holder, segment, expiresUs, chunks, epoch, mint, newPlea, newSeal, key);
    }
}
