package hearthcast.core.transfer;

/** Every segment is cut into the same number of chunks, so a range can be asked for before its size is known. */
public final class Chunks {
    public static final int COUNT = Integer.SIZE;

    private Chunks() {}

    /** Where a chunk starts; {@code chunk == COUNT} gives the size. Chunks of a tiny segment may be empty. */
    public static int offset(int segmentBytes, int chunk) {
        return (int) ((long) segmentBytes * chunk / COUNT);
    }

    /** The bits from {@code first} up to, not including, {@code end}. */
    public static int mask(int first, int end) {
        return (int) ((1L << end) - (1L << first));
    }
}
