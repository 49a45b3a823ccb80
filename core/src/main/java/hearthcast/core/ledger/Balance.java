package hearthcast.core.ledger;

/** What one box has been credited. */
public record Balance(long box, long receipts, long bytes) {}
