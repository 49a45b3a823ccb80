package hearthcast.raft;

import java.io.IOException;
import java.nio.ByteBuffer;

/**
 * How the operator's word to one replica reaches the peer with which it goes on, if that is waiting too. It names that very
 * wait, so that it releases no later start, which may be on an older disk.
 *
 * @param ownWait the random id of the sender's wait
 * @param releasedWait that of the peer's which the word covers, or 0
 * @param term the one in which the word holds
 */
record Waiver(long ownWait, long releasedWait, long term) {
    static final Waiver NONE = new Waiver(0, 0, 0);

    private static final int BYTES = 3 * Long.BYTES;

    byte[] toBytes() {
        return ByteBuffer.allocate(BYTES)
                .putLong(ownWait)
                .putLong(releasedWait)
                .putLong(term)
                .array();
    }

    static Waiver fromBytes(byte[] bytes) throws IOException {
        if (bytes.length != BYTES) {
            throw new IOException("malformed waiver");
        }
        ByteBuffer in = ByteBuffer.wrap(bytes);
        return new Waiver(in.getLong(), in.getLong(), in.getLong());
    }
}
