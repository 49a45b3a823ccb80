package hearthcast.transport.seal;

import java.nio.ByteBuffer;

/**
 * A holder's acknowledgement, and its request for more.
 *
 * @param largest the highest packet number received
 * @param recent bit i is set if packet {@code largest - i} was received
 * @param older the same for the 64 packets before those
 * @param receivedUs when the largest arrived, on the holder's clock
 * @param heldUs how long ago that was
 * @param limit the source may send bytes up to this offset
 * @param readsShortHeaders and so wide packets too, and parity of any width
 */
public record Pull(
        int largest, long recent, long older, long receivedUs, int heldUs, int limit, boolean readsShortHeaders) {
    /** Without the byte of flags, which a home before 0.5.0 neither sends nor reads. */
    static final int LEAST_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES;

    private static final byte SHORT_HEADERS = 1;

    public static Pull read(ByteBuffer body) {
        return new Pull(
                body.getInt(),
                body.getLong(),
                body.getLong(),
                body.getLong(),
                body.getInt(),
                body.getInt(),
                body.hasRemaining() && (body.get() & SHORT_HEADERS) != 0);
    }

    public boolean covers(int number) {
        return ReplayWindow.has(recent, older, (long) largest - number);
    }

    void write(ByteBuffer body) {
        body.putInt(largest)
                .putLong(recent)
                .putLong(older)
                .putLong(receivedUs)
                .putInt(heldUs)
                .putInt(limit)
                .put(readsShortHeaders ? SHORT_HEADERS : 0);
    }
}
