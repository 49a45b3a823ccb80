package hearthcast.core.pool;

import hearthcast.core.catalog.Sliver;
import hearthcast.protocol.transfer.Pieces;
import java.util.List;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;

/** What some boxes have of one segment between them, where some have only slivers of it. */
final class Coverage {

    private final int[] bySliver = new int[Sliver.KINDS];
    private int whole;
    private long slivers;

    Coverage(List<Link> links, Predicate<Link> counts, ToLongFunction<Link> piecesOf) {
        for (Link link : links) {
            long pieces = counts.test(link) ? piecesOf.applyAsLong(link) : 0;
            if (pieces == Pieces.CHUNKS) {
                whole++;
                continue;
            }
            slivers |= pieces;
            for (int sliver; pieces != 0; pieces &= ~Sliver.pieces(sliver)) {
                sliver = Sliver.of(Pieces.first(pieces));
                bySliver[sliver]++;
            }
        }
    }

    long pieces() {
        return slivers | (whole > 0 ? Pieces.CHUNKS : 0);
    }

    int holdersOf(int sliver) {
        return whole + bySliver[sliver];
    }

    /** At least so many of the boxes would have to go, before the rest could not make a segment of these pieces. */
    int holders(long inHand) {
        long useful = Pieces.usefulTo(inHand);
        int byCopying = Sliver.KINDS;
        for (int sliver = 0; sliver < Sliver.COUNT; sliver++) {
            byCopying = (useful & Sliver.pieces(sliver)) == 0 ? byCopying : Math.min(byCopying, bySliver[sliver]);
        }
        int byDecoding = Sliver.KINDS;
        for (int row = 0; row < Pieces.ROWS; row++) {
            int spare = Long.bitCount((inHand | slivers) & Pieces.row(row)) - Pieces.ENOUGH;
            byDecoding = (useful & Pieces.row(row)) == 0 ? byDecoding : Math.min(byDecoding, spare + 1);
        }
        return whole + Math.max(byCopying, byDecoding);
    }

    /**
     * A set of slivers that no box has, as small as will give so many kinds. It has parity only if some box has parity.
     *
     * @param from where the search begins
     */
    int toAdd(int kinds, int from) {
        int lacked = kinds - Long.bitCount(slivers) / Pieces.ROWS - 2 * whole;
        int among = (slivers & ~Pieces.CHUNKS) == 0 ? Sliver.COUNT : Sliver.KINDS;
        int set = 0;
        for (int nth = 0; nth < among; nth++) {
            int sliver = (from + nth) % among;
            set |= bySliver[sliver] == 0 && lacked-- > 0 ? 1 << sliver : 0;
        }
        return set;
    }

    /** The set of the slivers, parity apart, that fewer boxes have than this. */
    int rarerThan(int holders) {
        int set = 0;
        for (int sliver = 0; sliver < Sliver.COUNT; sliver++) {
            set |= holdersOf(sliver) < holders ? 1 << sliver : 0;
        }
        return set;
    }
}
