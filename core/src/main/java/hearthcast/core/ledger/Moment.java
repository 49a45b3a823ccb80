package hearthcast.core.ledger;

/** When a period began or ended, by two calendars that need not agree. Each is 0 if it was not read. */
public record Moment(long ledgerMs, long operatorMs) {
    public static final Moment UNKNOWN = new Moment(0, 0);
}
