package hearthcast.backport.standin;

import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** CRC-32C, of RFC 3720, four bytes at a time. */
@Replaces(CRC32C.class)
public final class Castagnoli implements Checksum {
    private static final int POLYNOMIAL = 0x82F63B78;

    /** At 256 k + b, the remainder of the byte b followed by k zeros. */
    private static final int[] TABLE = new int[4 * 256];

    static {
        for (int at = 0; at < TABLE.length; at++) {
            int remainder = at & 0xff;
            for (int bits = Byte.SIZE * (1 + at / 256); bits > 0; bits--) {
                remainder = remainder >>> 1 ^ (remainder & 1) * POLYNOMIAL;
            }
            TABLE[at] = remainder;
        }
    }

    private int crc = -1;

    @Override
    public void update(int next) {
        crc = crc >>> 8 ^ TABLE[(crc ^ next) & 0xff];
    }

    @Override
    public void update(byte[] bytes, int from, int length) {
        int at = Objects.checkFromIndexSize(from, length, bytes.length);
        int sum = crc;
        for (; from + length - at >= 4; at += 4) {
            sum = TABLE[768 + ((sum ^ bytes[at]) & 0xff)]
                    ^ TABLE[512 + ((sum >>> 8 ^ bytes[at + 1]) & 0xff)]
                    ^ TABLE[256 + ((sum >>> 16 ^ bytes[at + 2]) & 0xff)]
                    ^ TABLE[(sum >>> 24 ^ bytes[at + 3]) & 0xff];
        }
        crc = sum;
        while (at < from + length) {
            update(bytes[at++]);
        }
    }

    @Override
    public void update(byte[] bytes) {
        update(bytes, 0, bytes.length);
    }

    @Override
    public void update(ByteBuffer bytes) {
        while (bytes.hasRemaining()) {
            update(bytes.get());
        }
    }

    @Override
    public long getValue() {
        return Integer.toUnsignedLong(~crc);
    }

    @Override
    public void reset() {
        crc = -1;
    }
}
