package hearthcast.core.ledger;

import java.nio.LongBuffer;
import java.util.List;

/**
 * What one period's receipts show of a home besides its credit, in four words.
 *
 * @param sums two unsigned counts of 16 KiB: what it was credited by excessive receipts, and below that what it signed for
 */
public record Conduct(long sums, long firstPartner, long secondPartner, long thirdPartner) {
    public static final int WORDS = 4;
    public static final Conduct NONE = new Conduct(0, 0, 0, 0);

    /** A count stops at 70 TB, which is 200 Mbps for a month. */
    private static final int UNIT_BYTES = 1 << 14;

    private static final long MOST_UNITS = 0xffff_ffffL;

    public static Conduct read(LongBuffer in) {
        return new Conduct(in.get(), in.get(), in.get(), in.get());
    }

    public void write(LongBuffer out) {
        out.put(sums).put(firstPartner).put(secondPartner).put(thirdPartner);
    }

    static long plus(long sums, int excessiveBytes, int fetchedBytes) {
        return add(sums >>> Integer.SIZE, excessiveBytes) << Integer.SIZE | add(sums & MOST_UNITS, fetchedBytes);
    }

    long excessiveBytes() {
        return (sums >>> Integer.SIZE) * UNIT_BYTES;
    }

    /** From the boxes of one ledger group. */
    long fetchedBytes() {
        return (sums & MOST_UNITS) * UNIT_BYTES;
    }

    List<Partner> partners() {
        return List.of(new Partner(firstPartner), new Partner(secondPartner), new Partner(thirdPartner));
    }

    private static long add(long units, int bytes) {
        return Math.min(MOST_UNITS, units + Math.ceilDiv(bytes, UNIT_BYTES));
    }
}
