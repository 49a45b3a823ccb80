package hearthcast.core.ledger;

/**
 * Keeps a box from lending while a clone of its disk earns under the same id. Nothing says when that twin has gone, so the box
 * asks for its account's count of receipts, and lends again once that has stood still for an hour. Stopping for good would let
 * a clone that ran for a minute end the original's earnings.
 */
final class TwinWatch {
    /** Outlasts the pauses between a lending box's viewers on an ordinary day. */
    static final long QUIET_US = 3_600_000_000L;

    static final long ASK_EVERY_US = QUIET_US / 12;

    /** What a ledger of 0.6.0 says, which so counts as quiet. */
    static final long UNTOLD = -1;

    private long receipts;

    /** It counts answers and not time, since the twin cannot be credited while the ledger is silent. */
    private long answersLeft;

    boolean standsBack() {
        return answersLeft > 0;
    }

    void onOvertaken() {
        receipts = Long.MIN_VALUE;
        answersLeft = 1;
    }

    /** Call while it stands back. */
    void onAnswer(long receiptsNow) {
        answersLeft = receiptsNow == receipts ? answersLeft - 1 : QUIET_US / ASK_EVERY_US;
        receipts = receiptsNow;
    }
}
