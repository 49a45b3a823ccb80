package hearthcast.core.viewer;

import hearthcast.core.catalog.Title;
import hearthcast.core.wire.Sizes;
import java.util.function.LongSupplier;

/** What a home's earlier streams have learned about supply, so that a new one need not find it out again. */
final class Recollection {
    private static final long ADVICE_VALID_US = 20_000_000;

    /** Where more than this share of the boxes cannot be reached, it pays to be given spares. */
    private static final double OFTEN = 0.2;

    private LongSupplier relayShard = () -> 0;
    private int rungsDown;
    private long advisedUs;
    private double unreachableShare;

    void relayThrough(LongSupplier shard) {
        relayShard = shard;
    }

    /** The shard that enlists this home as a relay, or 0. */
    long relayShard() {
        return relayShard.getAsLong();
    }

    void onAdvice(Title title, int track, long nowUs) {
        if (title.top(track) != title.lowest(track)) {
            rungsDown = title.rungsBelow(title.top(track)) - title.rungsBelow(track);
            advisedUs = nowUs;
        }
    }

    /** The track that supply lately sustained, on this one's ladder. */
    int limit(Title title, int track, long nowUs) {
        return title.descend(title.top(track), nowUs - advisedUs < ADVICE_VALID_US ? rungsDown : 0);
    }

    void onConnection(boolean succeeded) {
        unreachableShare += ((succeeded ? 0 : 1) - unreachableShare) * 0.15;
    }

    int spares() {
        return unreachableShare > OFTEN ? Sizes.MAX_GRANTS - 1 : 0;
    }

    /** How many of one segment's sources may fail before the home doubts all boxes. */
    int usualFailures() {
        return 1 + spares();
    }
}
