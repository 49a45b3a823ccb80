package hearthcast.server.ledger;

import hearthcast.BadInput;
import hearthcast.core.ledger.Moment;
import hearthcast.core.ledger.Periods;
import java.time.Duration;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The most that a period pays one box, as a rate held for the period's whole length. A box states its own speed and its
 * neighbours sign for its bytes, so this is the one bound on its pay that rests on nothing that a home says.
 *
 * <p>The ledger's calendar and the operator's each measure the length. They may differ by any amount, so long as that stays the same.
 *
 * @param statedLength the operator's word, for when the calendars cannot tell
 */
public record Ceiling(long bytesPerS, @Nullable Duration statedLength) {
    /** Credit follows an upload within this time, so a period also has that much of the work before it. */
    private static final long CREDIT_LAG_MS = 120_000;

    // Two lengths agree within the first, and one part in so many for clocks that run free.
    private static final long SLACK_MS = 60_000;
    private static final long DRIFT = 5_000;

    /**
     * For the open period, if it is closed now.
     *
     * @param foundedMs when the first period began, or 0 if that is not known. It then has no ceiling.
     */
    long bytes(Moment began, long foundedMs, Moment now) {
        boolean isFirst = began.equals(Moment.UNKNOWN);
        if (statedLength == null && isFirst && foundedMs == 0) {
            return Periods.Closed.NO_CEILING;
        }
        long lengthMs = statedLength != null
                ? statedLength.toMillis()
                : isFirst ? firstLengthMs(foundedMs, now) : lengthMs(began, now);
        return (long) ((lengthMs + CREDIT_LAG_MS) / 1e3 * (double) bytesPerS);
    }

    /** Whether a period that was closed with this has that ceiling. */
    boolean gives(long ceilingBytes, Moment began, long foundedMs, Moment ended) {
        Moment whole = ended.operatorMs() == 0 ? new Moment(ended.ledgerMs(), ended.ledgerMs()) : ended;
        try {
            return bytes(new Moment(began.ledgerMs(), 0), foundedMs, whole) == ceilingBytes;
        } catch (BadInput _) {
            return false;
        }
    }

    /**
     * The same for a first period that the operator's calendar measured. That reading is not kept for long, so it is taken from how
     * the calendars differ now.
     */
    boolean gaveFirst(long ceilingBytes, long foundedMs, Moment ended, Moment now) {
        long aheadMs = now.operatorMs() - now.ledgerMs();
        double lengthMs = 1e3 * (double) ceilingBytes / (double) bytesPerS - CREDIT_LAG_MS;
        return statedLength == null
                && ended.operatorMs() == 0
                && Math.abs(aheadMs) > SLACK_MS / 2
                && agree(ended.ledgerMs() + aheadMs - foundedMs, (long) lengthMs);
    }

    /** For a group that closes a period only now, and so adds the credit since its end: the same rate, for that much longer. */
    static long extended(long ceilingBytes, Moment began, long foundedMs, Moment ended, Moment now) {
        long byLedger = now.ledgerMs() - ended.ledgerMs();
        long lateMs = ended.operatorMs() == 0 ? byLedger : Math.min(byLedger, now.operatorMs() - ended.operatorMs());
        long lengthMs = Math.max(0, ended.ledgerMs() - (began.equals(Moment.UNKNOWN) ? foundedMs : began.ledgerMs()));
        return lateMs <= SLACK_MS
                ? ceilingBytes
                : (long) ((double) ceilingBytes
                        * (double) (lengthMs + CREDIT_LAG_MS + lateMs)
                        / (double) (lengthMs + CREDIT_LAG_MS));
    }

    /** The ledger was not there when it began. The shorter length only holds pay back, which can be put right. */
    private static long firstLengthMs(long foundedMs, Moment now) {
        long byLedger = now.ledgerMs() - foundedMs;
        long byOperator = now.operatorMs() - foundedMs;
        if (byLedger >= -SLACK_MS && Math.abs(byLedger - byOperator) <= SLACK_MS) {
            return Math.max(0, byLedger); // which a repeated close can work out again
        }
        return LongStream.of(byLedger, byOperator)
                .filter(ms -> ms >= -SLACK_MS)
                .map(ms -> Math.max(0, ms))
                .min()
                .orElseThrow(() -> unclear("the calendars read a time before the cluster was made"));
    }

    private static long lengthMs(Moment began, Moment now) {
        long byLedger = now.ledgerMs() - began.ledgerMs();
        long byOperator = began.operatorMs() == 0 ? byLedger : now.operatorMs() - began.operatorMs();
        if (!agree(byLedger, byOperator)) {
            throw unclear("the period has lasted " + byLedger / 1_000 + " s by the ledger's calendar, but "
                    + byOperator / 1_000 + " s by those of the hosts that ran `close`");
        }
        if (byLedger < -SLACK_MS) {
            throw unclear("the ledger's calendar reads " + -byLedger / 1_000 + " s less than at the last close");
        }
        return Math.max(0, byLedger);
    }

    private static boolean agree(long lengthMs, long otherMs) {
        return Math.abs(lengthMs - otherMs) <= SLACK_MS + Math.abs(lengthMs) / DRIFT;
    }

    private static BadInput unclear(String why) {
        return new BadInput(
                why + ", and the ceiling needs the period's length: correct the calendar, or give --length-s");
    }
}
