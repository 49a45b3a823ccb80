package hearthcast.protocol.transfer;

/**
 * A segment's 32 chunks, and then 32 pieces of Reed-Solomon parity, as the bits of a long. Every fourth piece is in the same
 * <em>row</em>, and any 8 of a row's 16 give its chunks. One code over all 32 would take four times the arithmetic.
 */
public final class Pieces {
    public static final int COUNT = 2 * Chunks.COUNT;
    public static final int ROWS = 4;

    /** How many pieces of a row are enough. */
    public static final int ENOUGH = Chunks.COUNT / ROWS;

    /** A piece of parity ends with the five hashes that lead from its own to the one that the publisher signed. */
    public static final int PROOF_BYTES = 5 * 16;

    public static final long CHUNKS = mask(0, Chunks.COUNT);

    private static final long FIRST_ROW = 0x1111_1111_1111_1111L;

    private Pieces() {}

    public static long ofChunks(int chunks) {
        return Integer.toUnsignedLong(chunks);
    }

    /** The bits from {@code first} up to, not including, {@code end}. */
    public static long mask(int first, int end) {
        return first >= end ? 0 : -1L >>> (Long.SIZE - (end - first)) << first;
    }

    public static int first(long pieces) {
        return Long.numberOfTrailingZeros(pieces);
    }

    /** The piece after the first unbroken range of these. */
    public static int rangeEnd(long pieces) {
        return Long.numberOfTrailingZeros(~(pieces | (pieces - 1)));
    }

    public static long row(int row) {
        return FIRST_ROW << row;
    }

    /** The pieces that would each add something to these. None, if these give the whole segment. */
    public static long usefulTo(long pieces) {
        long useful = 0;
        for (int row = 0; row < ROWS; row++) {
            useful |= Long.bitCount(pieces & row(row)) < ENOUGH ? row(row) : 0;
        }
        return useful & ~pieces;
    }

    /** How many more it takes to have the whole segment. */
    public static int lackedBy(long pieces) {
        int lacked = 0;
        for (int row = 0; row < ROWS; row++) {
            lacked += Math.max(0, ENOUGH - Long.bitCount(pieces & row(row)));
        }
        return lacked;
    }

    /** The size of a piece of parity, with its proof. */
    public static int parityBytes(int segmentBytes) {
        return Math.ceilDiv(segmentBytes, Chunks.COUNT) + PROOF_BYTES;
    }
}
