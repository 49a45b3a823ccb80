package hearthcast.core.ledger;

/** A {@link LedgerEntry} other than claims, as it was read. */
sealed interface Order {
    record Close(Periods.Closed period, long operatorMs, int after) implements Order {}

    record Adopt(Records closed, int openPeriod, int periods) implements Order {}

    record Settle(Settlement told) implements Order {}

    record RollBack(int after) implements Order {}

    record Tick(int after) implements Order {}
}
