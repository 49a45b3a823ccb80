package hearthcast.core.link;

import hearthcast.protocol.Times;

/** A shard's word that the home belongs in another region than its id says. */
public final class Residence {
    /** Shards repeat it at every beat and at each run's first ask. It lapses, so that a table which is gone holds no home. */
    private static final long LASTS_US = 180_000_000;

    private int region;
    private long untilUs = Times.LONG_AGO;

    public void onTold(int told, long nowUs) {
        region = told;
        untilUs = nowUs + LASTS_US;
    }

    /** @param regions how many the home knows of */
    int region(int enrolledIn, int regions, long nowUs) {
        return nowUs < untilUs && region < regions ? region : enrolledIn;
    }
}
