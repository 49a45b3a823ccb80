package hearthcast.protocol.auth;

/**
 * A box's claim to credit for one lease, or for a range of one grant's. The ledger checks its mint and its proof, as {@link Mac} makes them.
 *
 * @param number rises within the term; see {@link Run} for a run's
 * @param epoch the holder's key epoch, which covers both mint and proof
 * @param form how to judge the rest. A ledger leaves a form that it does not know unanswered.
 */
public record Receipt(
        long box, long term, int number, long holder, int epoch, int bytes, long mint, long proof, int form) {
    /** The shard minted this one lease. */
    public static final int SINGLE = 0;

    /** The shard minted a {@link Run}. */
    public static final int OF_RUN = 1;

    /** The same, and this stands for every lease of the run up to its own. */
    public static final int TOTAL = 2;

    /** A receipt of the form {@link #SINGLE}. */
    public Receipt(long box, long term, int number, long holder, int epoch, int bytes, long mint, long proof) {
        this(box, term, number, holder, epoch, bytes, mint, proof, SINGLE);
    }

    public boolean isOfRun() {
        return form != SINGLE;
    }

    public boolean isTotal() {
        return form == TOTAL;
    }

    public boolean isOfSameRun(Receipt other) {
        return isOfRun() && other.isOfRun() && term == other.term && Run.grant(number) == Run.grant(other.number);
    }

    /** The receipt for this lease of a run and all before it. */
    public Receipt asTotal(int totalBytes, long totalProof) {
        return new Receipt(box, term, number, holder, epoch, totalBytes, mint, totalProof, TOTAL);
    }
}
