package hearthcast.core.ledger;

import hearthcast.protocol.auth.Appraisal;

/** Who signed a receipt, and what its grant's {@link Appraisal} says of it, in one word of the log: the holder's id, under four bits. */
final class Signatory {
    private static final int ID_BITS = 56;
    private static final long ID_MASK = (1L << ID_BITS) - 1;
    private static final long EXCESSIVE = 4L << ID_BITS;
    private static final long COUNTED = 8L << ID_BITS;
    private static final Appraisal.Pairing[] PAIRINGS = Appraisal.Pairing.values();

    /** About eight receipts' worth, and a twelfth of what a household can play in the shortest period. */
    static final int SAMPLE_BYTES = 32_000_000;

    private Signatory() {}

    /** Marks a receipt that counts towards what its holder fetched, as at least {@link #SAMPLE_BYTES}. */
    static long counted(long signer) {
        return signer | COUNTED;
    }

    static boolean isCounted(long signer) {
        return (signer & COUNTED) != 0;
    }

    static long of(long holder, Appraisal.Pairing pairing, boolean isExcessive) {
        return (holder & ID_MASK) | (long) pairing.ordinal() << ID_BITS | (isExcessive ? EXCESSIVE : 0);
    }

    static long holder(long signer) {
        return signer & ID_MASK;
    }

    static Appraisal.Pairing pairing(long signer) {
        return PAIRINGS[(int) (signer >>> ID_BITS) & 3];
    }

    /** Whether it signed for more than an honest holder could have needed. */
    static boolean isExcessive(long signer) {
        return (signer & EXCESSIVE) != 0;
    }
}
