package hearthcast.lab.record;

/** The steps by which the leases of a grant become credit. A total stands for its own lease and all before it. */
public enum ProofStep {
    /** The holder proved this one lease. */
    PROVED,

    /** The box took charge of a total, which a later one may replace. */
    TOTAL_HELD,

    /** The box sent a total, or still had it on its disk at the end. */
    TOTAL_KEPT,

    TOTAL_ACKED,

    /** The ledger acknowledged the receipt for this one lease. */
    ACKED
}
