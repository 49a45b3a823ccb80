package hearthcast.harness.bench.placement;

import hearthcast.core.Tuning;

/** What the scheduler is sent. */
public enum Mix {
    /** Asks alone, each giving up an earlier lease. Boxes pledge long terms, so that no renewal falls in a trial. */
    BARE,
    /** Asks with reviews, hedges, failure reports and retries; boxes' releases, renewals and roll calls. */
    FULL;

    private static final Tuning LONG_TERMS =
            new Tuning(Tuning.MOST_TERM_US, Tuning.DEFAULT.maxLeaseUs(), Tuning.DEFAULT.sources(), true, true);

    /** The boxes' settings. The scheduler's are always the defaults. */
    Tuning tuning() {
        return this == BARE ? LONG_TERMS : Tuning.DEFAULT;
    }
}
