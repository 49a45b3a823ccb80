package hearthcast.core.scheduler;

import hearthcast.core.catalog.Region;
import hearthcast.protocol.Times;

/**
 * The region's drained shards that homes should pass over, a bit for each place. Homes look beyond a shelf's two shards only
 * while one is away, which matters once both may be drained. One that has only just been drained still has its boxes.
 */
final class DrainedShards {
    private static final long MOVING_US = 60_000_000;

    /** Those that are drained when this shard starts count as empty. */
    private long places = -1;

    private long earlier;
    private long changedUs;
    private boolean areOfSeveralSchedulers;

    /** Until when boxes may be on their way from several drained schedulers, or back to them. */
    private long movingUntilUs = Times.LONG_AGO;

    void follow(long drained, int schedulers, long nowUs) {
        long owners = 0;
        for (long left = drained; left != 0; left &= left - 1) {
            owners |= 1L << (Long.numberOfTrailingZeros(left) % schedulers);
        }
        boolean areSeveral = Long.bitCount(owners) > 1;
        if (drained != places) {
            earlier = places;
            places = drained;
            changedUs = nowUs;
            movingUntilUs = areSeveral || areOfSeveralSchedulers ? nowUs + MOVING_US : movingUntilUs;
        }
        areOfSeveralSchedulers = areSeveral;
    }

    /** Whether {@link #toPassOver} is only a guess, since no shard knows how far the others' boxes have got. */
    boolean areBoxesMoving(long nowUs) {
        return nowUs < movingUntilUs;
    }

    /** Whether the first choice for this key is drained. None is until the shard has been told. */
    boolean hasFirstFor(long key, Region region) {
        if (places == 0 || places == -1) {
            return false;
        }
        int first = region.choice(key, 0);
        return first < Long.SIZE && (places >>> first & 1) != 0;
    }

    long toPassOver(long nowUs) {
        return !areOfSeveralSchedulers ? 0 : nowUs - changedUs < MOVING_US ? places & earlier : places;
    }
}
