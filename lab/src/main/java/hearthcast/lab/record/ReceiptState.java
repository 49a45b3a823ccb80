package hearthcast.lab.record;

/** What a box knows about one receipt. */
public enum ReceiptState {
    SENT,
    ACKED,
    /** Never credited. */
    REJECTED,
    /** Too old to judge: it may have been credited before, but is not credited now. */
    EXPIRED
}
