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
 */
public record Pull(int largest, long recent, long older, long receivedUs, int heldUs, int limit) {
    /** With the byte of flags at its end. */
    static final int LEAST_BYTES = 3 * Integer.BYTES + 3 * Long.BYTES + 1;

    /** A box of 0.6.0 sends short headers and wide packets only after this flag. */
    private static final byte SHORT_HEADERS = 1;

    public static Pull read(ByteBuffer body) {
        return new Pull(body.getInt(), body.getLong(), body.getLong(), body.getLong(), body.getInt(), body.getInt());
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
                .put(SHORT_HEADERS);
    }
}
