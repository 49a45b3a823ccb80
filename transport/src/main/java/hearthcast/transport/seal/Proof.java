package hearthcast.transport.seal;

import java.nio.ByteBuffer;

/** How many bytes a holder verified, and its proof of that. */
public record Proof(int bytes, long proof) {
    public static final Proof NONE = new Proof(0, 0);
    static final int BYTES = Integer.BYTES + Long.BYTES;

    public static Proof read(ByteBuffer body) {
        Proof read = new Proof(body.getInt(), body.getLong());
        return read.bytes > 0 ? read : NONE;
    }
}
