package hearthcast.lab.bench.placement;

import java.util.List;

/**
 * What the scheduler is sent. Runs, changes of title, beats and relays follow from the protocol. The rest is given here
 * for each request, so that the datagrams add up to the simulator's; see journal/load-generator.md.
 */
public enum Mix {
    /** Asks alone, each for one box. Boxes need no notice, and are silent during a trial. */
    BARE(0, 1, 0, 0, 0),
    /** An ordinary evening on which every home has a public address. */
    FULL(0, 7, 0.001, 0, 0.05),
    /** The same behind routers, with separate sound and a live stream. */
    HOMES(0.2, 7, 0.02, 0.008, 0.055);

    /** The share of the viewers who watch the live stream. */
    final double live;

    /** How many boxes a viewer asks for, for a run. */
    final int list;

    /** Asks for more boxes for a pool in hand. */
    final double topUps;

    /** Boxes' asks to fill their shelves. */
    final double copies;

    /** Beats beyond those of five boxes, since the scenarios have more boxes, and report on their shelves. */
    final double beats;

    Mix(double live, int list, double topUps, double copies, double beats) {
        this.live = live;
        this.list = list;
        this.topUps = topUps;
        this.copies = copies;
        this.beats = beats;
    }

    /** The tracks for each of which a viewer has a pool, with the picture's first. */
    List<Integer> pooledTracks(boolean isLive) {
        if (this != HOMES) {
            return List.of(0);
        }
        return isLive ? List.of(0, BenchCatalog.SOUND, BenchCatalog.INDEX) : List.of(0, BenchCatalog.SOUND);
    }

    double poolsPerViewer() {
        return live * pooledTracks(true).size()
                + (1 - live) * pooledTracks(false).size();
    }
}
