package hearthcast.lab.record;

import hearthcast.protocol.Scatter;
import java.util.List;

/**
 * The facts about a run that its rows do not carry.
 *
 * @param mode {@code sim} or {@code drill}
 * @param capMbps the cap before shrinking, or 0 if unknown
 * @param regions their names, in the order that region numbers refer to
 * @param leased whether the policy uses leases and receipts at all
 * @param sampleOneIn slots, leases, receipts and balances are recorded for one box in this many
 * @param topKbps the top rung of every title, or 0 if unknown
 * @param id tells this run from others of the same scenario and seed; 0 in a record that predates it
 */
public record RunFacts(
        String mode,
        String policy,
        String scenario,
        long seed,
        int shrink,
        double capMbps,
        long warmupUs,
        long durationUs,
        List<String> regions,
        boolean leased,
        int sampleOneIn,
        int topKbps,
        long id) {
    public RunFacts {
        regions = List.copyOf(regions);
        if (shrink < 1 || sampleOneIn < 1) {
            throw new IllegalArgumentException("shrink and sampleOneIn count from 1");
        }
    }

    public long capBytesPerS() {
        return Math.round(capMbps * 1e6 / Byte.SIZE);
    }

    public RunFacts with(double otherCapMbps, long otherWarmupUs) {
        return new RunFacts(
                mode,
                policy,
                scenario,
                seed,
                shrink,
                otherCapMbps,
                otherWarmupUs,
                durationUs,
                regions,
                leased,
                sampleOneIn,
                topKbps,
                id);
    }

    /** Every host draws the same sample, and it is unrelated to a box's shard or class. */
    public boolean samples(long box) {
        return sampleOneIn == 1 || Long.remainderUnsigned(Scatter.mix(box), sampleOneIn) == 0;
    }
}
