package hearthcast.core.catalog;

import hearthcast.protocol.transfer.Chunks;
import hearthcast.protocol.transfer.Pieces;

/**
 * An eighth of a segment: four consecutive {@link Pieces}, one of each row. The first eight kinds are its chunks, the other
 * eight are parity, and any eight give the segment. Shelved in slivers, one copy has eight uplinks behind it for the same space.
 *
 * <p>In a <em>set</em>, bit n stands for sliver n. A cache stores a sliver under a <em>key</em> of its own, which is no
 * well-formed segment's and never leaves the box.
 */
public final class Sliver {
    public static final int COUNT = 8;
    public static final int KINDS = 2 * COUNT;
    private static final int PIECES = Chunks.COUNT / COUNT;

    /** Above any audio but lossless, since each track that is cut up needs a large pool of its own. */
    private static final int LEAST_KBPS = 800;

    /** Each sliver is stored and sent with the manifest, which is then under 4% of it. */
    private static final int LEAST_SEGMENT_BYTES = 128 << 10;

    /** A key has its sliver's number in the top bits of the sequence number. */
    private static final int NUMBER_SHIFT = 27;

    private static final long NUMBER_BITS = 0x1fL << NUMBER_SHIFT;

    private static final int STRIPE_MARK = 0b1001;

    private Sliver() {}

    /** Whether the track is heavy enough to be worth a transfer for each sliver. Boxes and shards must agree on this. */
    public static boolean suits(Title title, int number) {
        Track track = title.tracks().get(number);
        boolean suits = track.kbps() >= LEAST_KBPS
                && track.segmentBytes() >= LEAST_SEGMENT_BYTES
                && track.segments() <= 1 << (NUMBER_SHIFT - 1);
        for (int other = 0; suits && other < title.tracks().size(); other++) {
            suits = (long) track.segmentBytes() * Reel.SMALL_RUNG
                    > title.tracks().get(other).segmentBytes();
        }
        return suits;
    }

    /** How many kinds a title's segments have. */
    public static int kinds(Title title) {
        return title.parity() ? KINDS : COUNT;
    }

    /** The one that has this piece. */
    public static int of(int piece) {
        return piece / PIECES;
    }

    public static long pieces(int sliver) {
        return Pieces.mask(sliver * PIECES, (sliver + 1) * PIECES);
    }

    /** What stands for it where an order, a beat or a have names a copy's stripe. It has a gap, which no range of chunks has. */
    public static int stripe(int sliver) {
        return sliver << Byte.SIZE | STRIPE_MARK;
    }

    /** The one that this stands for, or -1. */
    public static int ofStripe(int stripe) {
        int sliver = stripe >>> Byte.SIZE;
        return sliver < KINDS && stripe == stripe(sliver) ? sliver : -1;
    }

    /** Those of a copy with this stripe, be it a sliver's or a mask of chunks. */
    public static long piecesOfStripe(int stripe) {
        return ofStripe(stripe) < 0 ? Pieces.ofChunks(stripe) : pieces(ofStripe(stripe));
    }

    public static long piecesOfSet(int set) {
        long pieces = 0;
        for (int rest = set & ((1 << KINDS) - 1); rest != 0; rest &= rest - 1) {
            pieces |= pieces(Integer.numberOfTrailingZeros(rest));
        }
        return pieces;
    }

    public static long key(long segment, int sliver) {
        return Long.MIN_VALUE | segment | (long) sliver << NUMBER_SHIFT;
    }

    /** The key of the sliver that has all of these chunks, or else the segment's own. */
    public static long keyOfRange(long segment, int first, int end) {
        return of(first) == of(end - 1) && (segment & NUMBER_BITS) == 0 ? key(segment, of(first)) : segment;
    }

    public static boolean isKey(long key) {
        return key < 0;
    }

    public static int number(long key) {
        return (int) ((key & NUMBER_BITS) >>> NUMBER_SHIFT);
    }

    /** For a sliver's key or a segment's. */
    public static long segment(long key) {
        return isKey(key) ? key & Long.MAX_VALUE & ~NUMBER_BITS : key;
    }

    /** The first of the pieces that are stored under a sliver's key or a segment's. */
    public static int firstPiece(long key) {
        return isKey(key) ? number(key) * PIECES : 0;
    }

    /** And the one after their last. */
    public static int endPiece(long key) {
        return firstPiece(key) + (isKey(key) ? PIECES : Chunks.COUNT);
    }

    /** And their size, for a segment of this size. */
    public static int bytesOfKey(long key, int segmentBytes) {
        return Chunks.offset(segmentBytes, endPiece(key)) - Chunks.offset(segmentBytes, firstPiece(key));
    }
}
