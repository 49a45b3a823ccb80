package hearthcast.core.isp;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * A range of addresses. The bits of either family start at the top of {@code high}. Prefixes sort by family, then by their
 * first address, and each comes before those within it.
 */
public record Prefix(boolean isIpv6, long high, long low, int length) implements Comparable<Prefix> {
    public Prefix {
        if (length < 0 || length > (isIpv6 ? 2 * Long.SIZE : Integer.SIZE)) {
            throw new IllegalArgumentException("its length must be from 0 to " + (isIpv6 ? 128 : 32));
        } else if ((high & ~mask(length)) != 0 || (low & ~mask(length - Long.SIZE)) != 0) {
            throw new IllegalArgumentException("its address has bits set beyond the first " + length);
        }
    }

    public static Prefix ofIpv4(int address, int length) {
        return new Prefix(false, (long) address << Integer.SIZE, 0, length);
    }

    /** From an address of 4 or 16 bytes. */
    public static Prefix of(byte[] address, int length) {
        ByteBuffer bits = ByteBuffer.wrap(Arrays.copyOf(address, 2 * Long.BYTES));
        return new Prefix(address.length > Integer.BYTES, bits.getLong(), bits.getLong(), length);
    }

    public static Prefix ofHost(byte[] address) {
        return of(address, Byte.SIZE * address.length);
    }

    /** So many of the highest bits, or all, or none. */
    static long mask(int bits) {
        return bits <= 0 ? 0 : -1L << (Long.SIZE - Math.min(Long.SIZE, bits));
    }

    @Override
    public int compareTo(Prefix other) {
        if (isIpv6 != other.isIpv6) {
            return isIpv6 ? 1 : -1;
        } else if (high != other.high) {
            return Long.compareUnsigned(high, other.high);
        }
        return low != other.low ? Long.compareUnsigned(low, other.low) : length - other.length;
    }
}
