package hearthcast.lab.record;

/** A duration whose percentiles go into the report. */
public enum Timing {
    /** From the first ask for a segment or run to the first answer that grants or refuses; the whole time allowed if none came. */
    DECISION,
    /** From the first request after a change of title to its segment; the whole time allowed if it was refused. */
    FIRST_SEGMENT,
    /** From when a box holds a receipt to its acknowledgement. Worked out from the receipts' rows. */
    RECEIPT_ACK
}
