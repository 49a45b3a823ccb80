package hearthcast.core.guard;

import hearthcast.core.catalog.Reel;

/**
 * Where a live viewer's upper rung stands against the relays that feed it, at a box and at an origin alike. If it cut them off, they
 * would be later for everyone, more viewers would be pressed, and each would cut off more. So it waits behind them while it has
 * time. Only at the end does it go first, since its player has been promised that rung and would be refused.
 */
public final class LiveViewers {
    /** Of a segment's length: about one more try, which is what a relay allows itself. See journal/live-cascade.md. */
    private static final double LAST_TRY_SHARE = 0.625;

    private LiveViewers() {}

    /** For a viewer's transfer that is due in this time. Relays of parts have a rank that no viewer's upper rung is above. */
    public static boolean waitsForRelays(Reel reel, int rung, int dueUs) {
        return reel.isLive() && !reel.isOfParts() && rung > 0 && dueUs >= LAST_TRY_SHARE * (double) reel.periodUs();
    }
}
