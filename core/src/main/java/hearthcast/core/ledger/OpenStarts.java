package hearthcast.core.ledger;

import hearthcast.core.ledger.Account.Outcome;
import hearthcast.protocol.auth.Receipt;
import java.nio.LongBuffer;

/**
 * An account's memory of its box's ordinary starts. Clones of a disk lend side by side, and a file that was unreadable comes
 * back late, so a later start does not show that an earlier one is over.
 *
 * <p>The highest start has the account's own {@link Credited}. Others are {@link RestingStarts} beside the record,
 * after a floor. A start that has ever been credited has a memory or is no higher than the floor, which only rises, so
 * no lease looks new twice. With nothing beside the record, the floor is the highest start.
 *
 * <p>journal/several-starts.md and journal/start-ages.md have the costs, and the designs that were not taken.
 */
final class OpenStarts {
    /** Those that every box has beside its highest, once it has restarted so often. */
    static final int KEPT = 2;

    /** A start's terms count up, and two starts lie thousands apart. One that runs over such a block counts as another. */
    private static final int TERM_BITS = 6;

    private final Records records;
    private final int record;
    private final RestingStarts lower;
    private final Retention retention;
    private long floor;

    private OpenStarts(Records records, int record, Retention retention) {
        this.retention = retention;
        this.records = records;
        this.record = record;
        LongBuffer beside = LongBuffer.wrap(records.starts[record]);
        floor = beside.hasRemaining() ? beside.get() : start(records, record);
        lower = new RestingStarts(beside, retention);
    }

    static Outcome remember(
            Records records, int record, long term, int depth, int number, int form, Retention retention) {
        if (form == Receipt.SINGLE) {
            return rememberHighestOnly(records, record, term, depth, number, form);
        }
        return start(term) == start(records, record)
                ? credited(records, record).remember(term, depth, number, form)
                : new OpenStarts(records, record, retention).rememberInAnother(term, depth, number, form);
    }

    /** The rule for log entries of 0.5.0 and before, and for single leases, which no box earns any more. */
    static Outcome rememberHighestOnly(Records records, int record, long term, int depth, int number, int form) {
        Outcome outcome = credited(records, record).remember(term, depth, number, form);
        if (outcome == Outcome.FRESH) {
            records.starts[record] = Records.NO_WORDS;
        }
        return outcome;
    }

    private Outcome rememberInAnother(long term, int depth, int number, int form) {
        Outcome outcome;
        int kept;
        if (start(term) > start(records, record)) {
            if (lower.isFull()) {
                return Outcome.NO_ROOM;
            }
            kept = retention.keptOf(lower.size());
            if (credited(records, record).holdsRuns()) {
                lower.add(records.range(record, record + 1));
            }
            outcome = credited(records, record).remember(term, depth, number, form);
        } else {
            kept = retention.keptOf(Integer.MAX_VALUE);
            Records memory = lower.take(highest -> start(highest) == start(term));
            if (memory == null && start(term) <= floor) {
                return Outcome.TOO_OLD;
            }
            if (memory == null && lower.isFull()) {
                return Outcome.NO_ROOM;
            }
            outcome = lower.remember(memory == null ? new Records(1) : memory, term, depth, number, form)
                    .overtaken();
        }
        floor = Math.max(floor, start(lower.trimTo(kept).max().orElse(0)));
        records.starts[record] =
                lower.writeTo(LongBuffer.allocate(1 + lower.words()).put(floor)).array();
        return outcome;
    }

    private static long start(long term) {
        return term >> TERM_BITS;
    }

    private static long start(Records records, int record) {
        return start(credited(records, record).highestTerm());
    }

    private static Credited credited(Records records, int record) {
        return new Account(records, record).credited();
    }
}
