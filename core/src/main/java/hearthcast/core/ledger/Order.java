package hearthcast.core.ledger;

import java.util.List;

/** A {@link LedgerEntry} other than claims, as it was read. */
sealed interface Order {
    record Close(Periods.Closed period, int after) implements Order {}

    record Adopt(Records closed, int openPeriod) implements Order {}

    record Settle(Settlement told) implements Order {}

    record RollBack() implements Order {}

    record KeepGaps() implements Order {}

    record EarlierClose(Periods.Closed period) implements Order {}

    record EarlierRemember(Records closed) implements Order {}

    record EarlierReconcile(List<String> paid, Doubt.Carried carried) implements Order {}
}
