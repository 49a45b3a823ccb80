package hearthcast.core.viewer;

import hearthcast.core.catalog.Reel;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Takes a player that follows slowly through a shortage. It needs several segments to leave the top rung, comes down one
 * rung at a time, and climbs after a single fast segment. So it is warned while the top is still in hand, the next rung
 * is read ahead for where it will land, and it is held there until reading ahead finds room again.
 */
final class Descent {
    /**
     * A shortage begins when a fetch has been hindered for most of a segment's time. Or when the origin, which alone has the
     * segments, turns one away and has sent another too slowly for this long.
     */
    private static final long CRAWL_US = 500_000;

    /** It ends when there is room again, or when no fetch has been like that for this long. */
    private static final long LASTS_US = 60_000_000;

    /** Shaka leaves the top 2 to 4 slow segments after the warning. */
    private static final int TOP_LEAD = 4;

    private static final int SOONEST = 2;

    /** A fetch that takes so many segments' time shows a shortage too, whatever holds it up. Three may share the line. */
    private static final double SLOWEST = 3.5;

    private final Steering steering;
    private final List<SegmentRequest> wants;
    private boolean on;
    private long sinceUs;
    private long starvedUs;
    private int heading;
    private boolean waited;
    private long requestedUs;
    private long apartUs;

    /** The rung below the top, and the first segment that is read ahead on it. */
    private int landing;

    private int landingFrom = Integer.MAX_VALUE;

    /** @param wants the stream's own, in order */
    Descent(Steering steering, List<SegmentRequest> wants) {
        this.steering = steering;
        this.wants = wants;
    }

    boolean isOn() {
        return on;
    }

    /** The rung that the player should be making for. */
    int heading() {
        return heading;
    }

    void end() {
        on = false;
        landingFrom = Integer.MAX_VALUE;
    }

    /** @param isInHand whether the segment that the player has just asked for was */
    void onRequest(boolean isInHand, long nowUs) {
        waited = !isInHand;
        apartUs = nowUs - requestedUs;
        requestedUs = nowUs;
    }

    /** The player has asked for this segment on this rung. */
    void review(Reel reel, int position, int rung, int top, long nowUs) {
        boolean refused = false;
        boolean crawling = false;
        boolean starved = false;
        int missing = position + 1;
        for (SegmentRequest want : wants) {
            if (want.hasYielded()) {
                continue;
            }
            starved |= isStarved(want.best, reel, nowUs) || isStarved(want.low, reel, nowUs);
            Fetch fetch = want.best;
            if (fetch != null && !fetch.isDone() && fetch.holders() == 0) {
                refused |= fetch.originRefusals() > 0;
                crawling |= fetch.activeUs > CRAWL_US && fetch.isMoving() && fetch.paceUs() > reel.periodUs();
            }
            missing += want.sequence == missing && want.holds(rung) ? 1 : 0;
        }
        starved |= refused && crawling;
        starvedUs = starved ? nowUs : starvedUs;
        boolean isRoomy = steering.roomyUs() > Math.max(sinceUs, nowUs - reel.periodUs());
        sinceUs = on ? sinceUs : nowUs;
        on = starved || (on && nowUs - starvedUs < LASTS_US && !isRoomy);
        if (!on) {
            end();
            return;
        }
        int inHand = missing < reel.titleEnd() ? missing - position - 1 : Integer.MAX_VALUE;
        if (rung < top || rung == 0) {
            landingFrom = Integer.MAX_VALUE;
            heading = inHand == 0 && waited ? Math.max(0, rung - 1) : rung;
            return;
        }
        // A player that is filling its buffer gets through what is in hand sooner.
        int lead = (int) (TOP_LEAD * reel.periodUs() / Math.clamp(apartUs, reel.periodUs() / 4, reel.periodUs()));
        if (landingFrom == Integer.MAX_VALUE) {
            heading = rung;
            landingFrom = Math.max(position + 1, missing - 1 - lead + SOONEST);
        }
        heading = inHand <= lead ? rung - 1 : heading;
        // One that is still here by now has chosen, and needs the supply for its own rung.
        landing = position - landingFrom > TOP_LEAD ? rung : rung - 1;
    }

    /** The rung to read ahead for a player that is now on {@code own}. */
    int rung(SegmentRequest want, int own) {
        return want.sequence >= landingFrom && own > landing ? landing : own;
    }

    /** Puts what is read ahead on its rungs. Only the first that is missing presses the origin, so they come in order. */
    void prepare(int position, int own) {
        int coming = 0;
        boolean inOrder = true;
        for (SegmentRequest want : wants) {
            int rung = rung(want, own);
            if (want.sequence <= position || want.best == null || want.requester != null) {
                continue;
            }
            Fetch fetch = rung < own && want.holds(own)
                    ? want.spare(rung)
                    : want.sequence == position + 1 ? want.fix(rung) : want.take(rung);
            coming += rung < own || landingFrom == Integer.MAX_VALUE ? 1 : 0;
            fetch.eager = inOrder && coming <= TOP_LEAD;
            inOrder &= fetch.isDone();
        }
    }

    private static boolean isStarved(@Nullable Fetch fetch, Reel reel, long nowUs) {
        return fetch != null
                && !fetch.isDone()
                && nowUs - fetch.begunUs > (fetch.isHindered() ? 0.75 : SLOWEST) * reel.periodUs();
    }
}
