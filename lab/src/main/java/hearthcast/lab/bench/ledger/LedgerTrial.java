package hearthcast.lab.bench.ledger;

import java.time.Duration;

/**
 * One rate, offered for a fixed time.
 *
 * @param length until the last answer, if that came later
 * @param snapshots the fewest that any replica finished meanwhile
 * @param cpu of all three replicas, or zero if they are not ours to measure
 * @param cutShort whether it was given up because too many receipts were late already
 */
record LedgerTrial(
        double offeredPerS, Duration length, LedgerTally tally, long snapshots, Duration cpu, boolean cutShort) {
    boolean wasHeld() {
        return !cutShort && tally.percentileMs(99) * 1e3 <= LedgerTally.LATE_US && snapshots > 0;
    }

    long receiptsPerS() {
        return tally.receipts() * 1_000 / length.toMillis();
    }

    long receiptsPerCpuS() {
        return cpu.isZero() ? 0 : tally.receipts() * 1_000 / cpu.toMillis();
    }

    @Override
    public String toString() {
        return "%,.0f receipts/s %s: %s, %d snapshots, %.0f CPU-s"
                .formatted(
                        offeredPerS,
                        wasHeld() ? "held" : cutShort ? "given up" : "not held",
                        tally,
                        snapshots,
                        (double) cpu.toMillis() / 1e3);
    }
}
