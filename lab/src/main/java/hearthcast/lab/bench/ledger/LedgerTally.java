package hearthcast.lab.bench.ledger;

import org.HdrHistogram.Histogram;

/** What came of a stretch of load. Latency runs from when a batch was due, and counts once for each new receipt. */
final class LedgerTally {
    static final long LATE_US = 100_000;

    final Histogram latencyUs = new Histogram(3);
    long late;
    long resent;
    long wrong;
    long lastAnswerUs;

    /** The longest that a group answered nothing after it was asked. */
    long gapUs;

    void onSettled(int receipts, long dueUs, long silentSinceUs, long nowUs) {
        long tookUs = nowUs - dueUs;
        gapUs = Math.max(gapUs, nowUs - silentSinceUs);
        lastAnswerUs = nowUs;
        latencyUs.recordValueWithCount(Math.max(0, tookUs), receipts);
        late += tookUs > LATE_US ? receipts : 0;
    }

    long receipts() {
        return latencyUs.getTotalCount();
    }

    double percentileMs(double percentile) {
        return (double) latencyUs.getValueAtPercentile(percentile) / 1e3;
    }

    @Override
    public String toString() {
        return "p50 %.1f ms, p99 %.1f ms, max %.0f ms, gap %d ms, %,d batches resent"
                .formatted(percentileMs(50), percentileMs(99), percentileMs(100), gapUs / 1_000, resent);
    }

    LedgerTally add(LedgerTally other) {
        latencyUs.add(other.latencyUs);
        late += other.late;
        resent += other.resent;
        wrong += other.wrong;
        lastAnswerUs = Math.max(lastAnswerUs, other.lastAnswerUs);
        gapUs = Math.max(gapUs, other.gapUs);
        return this;
    }
}
