package hearthcast.protocol.auth;

/**
 * What a shard tells the ledger about a grant, in the ten bits of its mint above the {@link GrantNumbers}'s terms. It bars no credit, and is
 * only evidence for a payout. Boxes of 0.4.0 take these bits for part of the MAC.
 */
public final class Appraisal {
    private static final int SHIFT = Integer.bitCount(GrantNumbers.TERMS_MASK);
    private static final Pairing[] PAIRINGS = Pairing.values();

    /**
     * The ledger keeps no sum for a grant, so a receipt for one lease is judged as if each earlier lease had been this share of it.
     * Honest holders take 1.4 leases for a segment.
     */
    private static final double EARLIER_SHARE = 0.6;

    static final int MASK = (1 << (SHIFT + Byte.SIZE + 2)) - 1;

    /** How the holder came by the box. The ordinals are stored. */
    public enum Pairing {
        /** There were so few boxes that the same homes always meet, and one may send a reel again and again. */
        FORCED,
        /** For a copy or a channel, whose holder keeps its sources, or inside a small ISP. */
        LASTING,
        /** Afresh from many, so that the two should seldom meet again. */
        DRAWN
    }

    private Appraisal() {}

    /** The bits for a grant from which an honest holder takes no more than so many bytes. */
    public static int of(long plausibleBytes, Pairing pairing) {
        int code = Worth.of(Math.clamp(plausibleBytes, 1, Integer.MAX_VALUE), Ticket.CHUNKS);
        return (pairing.ordinal() << Byte.SIZE | code) << SHIFT;
    }

    /** Whether a receipt is for more than an honest holder could have needed. Like the next, it means nothing for a mint without an appraisal. */
    public static boolean isExceeded(long mint, int number, int bytes, boolean isTotal) {
        double total = isTotal ? bytes : bytes * (1 + EARLIER_SHARE * GrantNumbers.index(number));
        return pairing(mint) != Pairing.FORCED && total > (double) Worth.bytes((int) (mint >>> SHIFT) & Worth.MASK);
    }

    public static Pairing pairing(long mint) {
        return PAIRINGS[(((int) mint & MASK) >>> (SHIFT + Byte.SIZE)) % PAIRINGS.length];
    }
}
