package hearthcast.core.ledger;

/**
 * How many grants, up to a receipt's own, a box asks the ledger to go on remembering. Only the box knows which may still
 * bring receipts, so only a box with many open pays for a long memory. It travels in the upper bits of a receipt's form,
 * where a ledger that does not know it leaves the receipt unanswered. A box that asks for too little cheats only itself.
 */
final class Depth {
    private static final int FORM_BITS = 3;
    private static final int STEP_GRANTS = 32;
    static final int MOST = (1 << (Byte.SIZE - FORM_BITS)) - 1;

    private Depth() {}

    static int grants(int depth) {
        return Credited.GRANTS + depth * STEP_GRANTS;
    }

    /** The record of {@link BlindStarts} has no room for older marks. */
    static int most(long term) {
        return TermIds.isBlind(term) ? 0 : MOST;
    }

    /** The least that keeps both grants, or the most there is. */
    static int spanning(long term, int oldestGrant, int newestGrant) {
        return Math.clamp(Math.ceilDiv(newestGrant - oldestGrant + 1 - Credited.GRANTS, STEP_GRANTS), 0, most(term));
    }

    static int pack(int form, int depth) {
        return form | depth << FORM_BITS;
    }

    static int form(int packed) {
        return packed & ((1 << FORM_BITS) - 1);
    }

    static int of(int packed) {
        return packed >>> FORM_BITS;
    }
}
