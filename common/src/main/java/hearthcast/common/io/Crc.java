package hearthcast.common.io;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The CRC-32C that stored files carry. */
public final class Crc {
    private Crc() {}

    public static int of(byte[] bytes) {
        return of(ByteBuffer.wrap(bytes));
    }

    /** Consumes what remains of the buffer. */
    public static int of(ByteBuffer bytes) {
        CRC32C crc = new CRC32C();
        crc.update(bytes);
        return (int) crc.getValue();
    }
}
