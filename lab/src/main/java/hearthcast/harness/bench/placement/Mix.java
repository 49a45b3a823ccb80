package hearthcast.harness.bench.placement;

/**
 * What the scheduler is sent. Runs, changes of title, beats and relays follow from the protocol. The rest is given here
 * for each request, so that the datagrams add up to the simulator's; see docs/performance.md.
 */
public enum Mix {
    /** Asks alone, each giving up an earlier grant. Boxes need no notice, and are silent during a trial. */
    BARE(0, 0, 0, 0, 0),
    /** An ordinary evening on which every home has a public address. */
    FULL(0, 0.009, 0.011, 0.016, 0.05),
    /** The same behind routers, with viewers who read ahead and a live stream. */
    HOMES(0.2, 0.018, 0.008, 0.048, 0.075);

    /** The share of the viewers who watch the live stream. */
    final double live;

    /** Sources that are given up and replaced. */
    final double failures;

    /** Boxes' asks for background copies. */
    final double copies;

    /** Runs that are asked for again before their end, which stands for losses and refusals. */
    final double repeats;

    /** Beats beyond those of five boxes, since the scenarios have more boxes and lose datagrams. */
    final double beats;

    Mix(double live, double failures, double copies, double repeats, double beats) {
        this.live = live;
        this.failures = failures;
        this.copies = copies;
        this.repeats = repeats;
        this.beats = beats;
    }
}
