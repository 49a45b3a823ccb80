package hearthcast.protocol.transfer;

import hearthcast.protocol.auth.Ticket;

/** Every segment is cut into the same number of chunks, so a range can be asked for before its size is known. */
public final class Chunks {
    public static final int COUNT = Ticket.CHUNKS;

    private Chunks() {}

    /** Where a chunk starts; {@code chunk == COUNT} gives the size. Chunks of a tiny segment may be empty. Further {@link Pieces} follow as if they were chunks. */
    public static int offset(int segmentBytes, int chunk) {
        if (chunk > COUNT) {
            return segmentBytes + (chunk - COUNT) * Pieces.parityBytes(segmentBytes);
        }
        return (int) ((long) segmentBytes * chunk / COUNT);
    }

    /** The first of the mask's chunks. */
    public static int first(int mask) {
        return Integer.numberOfTrailingZeros(mask);
    }

    /** The chunk after the first unbroken range of the mask's. */
    public static int rangeEnd(int mask) {
        return Integer.numberOfTrailingZeros(~(mask | (mask - 1)));
    }

    /** At most so many chunks from the start of the mask's first unbroken range. */
    public static int head(int mask, int count) {
        return mask == 0 ? 0 : mask(first(mask), Math.min(rangeEnd(mask), first(mask) + count));
    }

    /** About how many bytes the mask's chunks have. */
    public static double bytes(int segmentBytes, int mask) {
        return (double) Math.max(COUNT, segmentBytes) * Integer.bitCount(mask) / COUNT;
    }

    /** The bits from {@code first} up to, not including, {@code end}. */
    public static int mask(int first, int end) {
        return (int) ((1L << end) - (1L << first));
    }
}
