package hearthcast.core.viewer;

import hearthcast.core.HomeCounter;
import hearthcast.core.Scatter;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Transport;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.Outcome;
import hearthcast.wire.Purpose;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One segment on its way. After every event it works out which chunks will be missing at the deadline, and asks for a
 * source for just those. The first ask, a hedge and a retry are therefore the same step.
 *
 * <p>Its own timer ends it before the deadline, whatever has become of shards and sources.
 */
final class Fetch {

    /** Shares of the time allowed. The first absorbs a late timer; a transfer projected to end in the second is hedged. */
    private static final double TIMER_MARGIN = 0.08;

    private static final double HEDGE_MARGIN = 0.1;

    /** Where timers have been late, the margin grows to so many times their lateness, up to this share. */
    private static final double LATENESS_MARGIN = 2.5;

    private static final double MOST_TIMER_MARGIN = 0.35;

    /** With less than this share of the time left, a fetch stops waiting for a box to come free. */
    private static final double PRESSED = 0.5;

    /** The share of the time left that a transfer is planned to take; the rest is for rescuing it. */
    private static final double FIRST_BUDGET = 0.76;

    private static final double RESCUE_BUDGET = 0.62;

    /** The handshake, the request, and at least one more for the bytes. */
    private static final int TRANSFER_ROUND_TRIPS = 3;

    private final HomeLink link;
    private final Asker asker;
    private final Downlink downlink;
    private final Alarm alarm;
    private final Congestion congestion;
    private final Transport transport;
    private final Title title;
    private final Purpose purpose;
    private final boolean mayDowngrade;
    private final Requester requester;
    private final Search search;
    private final AskPace pace;
    private final long wished;
    private final long allowedUs;
    private final long deadlineUs;

    private long endUs;
    private long segment;
    private Legs legs;
    private @Nullable Step awaited;
    private long awaitedNumber;
    private int retryUs = 50_000;
    private boolean answered;
    private boolean granted;

    /** Whether to give up unless the first answer comes promptly. */
    private boolean expendable;

    private boolean overLimit;
    private boolean done;

    Fetch(
            Fetcher home,
            Title title,
            long segment,
            int timeUs,
            Purpose purpose,
            boolean mayDowngrade,
            Requester requester) {
        this.link = home.link;
        this.asker = home.asker;
        this.downlink = home.downlink;
        this.alarm = home.alarm;
        this.congestion = home.congestion;
        this.transport = home.transport;
        this.title = title;
        this.purpose = purpose;
        this.mayDowngrade = mayDowngrade;
        this.requester = requester;
        this.search = new Search(link, asker, purpose, title.live());
        this.pace = new AskPace(congestion, link.env().random());
        this.allowedUs = timeUs;
        this.deadlineUs = link.nowUs() + timeUs;
        this.endUs = link.nowUs() + (long) (timeUs * (1 - TIMER_MARGIN));
        this.wished = segment;
        this.segment = mayDowngrade ? fitting(restrained(), timeUs) : segment;
        this.legs = newLegs();
        this.expendable = isForPlayer() && congestion.drawExpendable(link.env().random());
    }

    boolean isDone() {
        return done;
    }

    void advance() {
        if (done) {
            return;
        }
        long now = link.nowUs();
        double marginUs =
                Math.min((double) alarm.lateUs(now) * LATENESS_MARGIN, (double) allowedUs * MOST_TIMER_MARGIN);
        endUs = Math.min(endUs, deadlineUs - (long) marginUs);
        legs.observe(now);
        if ((answered || congestion.queueUs(now) > 0) && isForPlayer() && (legs.isComplete() || now >= endUs)) {
            congestion.onEnd(
                    legs.isComplete(), endUs - now < allowedUs * HEDGE_MARGIN, pace.overdue(), legs.failures(), now);
        }
        if (legs.isComplete()) {
            finish();
            requester.onPlayed(segment, legs.segment(), legs.centralBytes());
        } else if (now >= endUs) {
            finish();
            requester.onRefused(reason(), link.env().random().nextInt(500, 2_000));
        } else if (expendable && (answered || (pace.hasAsked() && now >= pace.dueUs()))) {
            finish();
            link.counters().increment(HomeCounter.REQUESTS_SHED);
            requester.onRefused(Refusal.NO_CAPACITY, link.env().random().nextInt(2_000, 4_000));
        } else {
            // The first ask always goes, since only its answer can show that a queue has gone.
            int missing = !pace.hasAsked() || hasTimeFor(1 + TRANSFER_ROUND_TRIPS, now) ? missing(now) : 0;
            if (missing != 0 && now >= askDueUs(now)) {
                ask(missing, now);
            }
            long pollUs = Math.min(endUs, legs.nextReadingUs(now));
            alarm.wakeAt(missing == 0 ? pollUs : Math.min(pollUs, askDueUs(now)));
            if (isForPlayer()) {
                link.env().wakeUrgentlyAt(endUs);
            }
        }
    }

    private long askDueUs(long now) {
        return pace.dueUs() + (awaited == null ? 0 : congestion.graceUs(now));
    }

    /** Work that queues would hold up beyond the deadline only lengthens them. */
    private boolean hasTimeFor(int roundTrips, long now) {
        return endUs - now > roundTrips * congestion.queueUs(now);
    }

    private int missing(long now) {
        long marginUs = legs.isSaturated() ? 0 : Math.min((long) (allowedUs * HEDGE_MARGIN), (endUs - now) / 3);
        return legs.missing(endUs - marginUs, now);
    }

    private void ask(int missing, long now) {
        if (awaited != null && purpose != Purpose.FOLLOW) {
            pace.onOverdue();
            asker.onOverdue(awaited);
        }
        long leftUs = endUs - now;
        boolean pressed = leftUs < allowedUs * PRESSED;
        boolean mayLower = mayDowngrade && track().lower() != Track.NONE && legs.missing(endUs, now) != 0;
        Step step = purpose == Purpose.FOLLOW
                ? new Step(((Relayed) requester).shard(), false, true, false)
                : search.next(segment, pressed, mayLower);
        awaited = step;
        if (step == null && isProbe() && answered) {
            finish();
            requester.onRefused(Refusal.NOT_PUBLISHED, track().segmentMs());
            return;
        } else if (step == null) {
            pace.rest(retryUs, now);
            return;
        }
        int leaseUs = (int) Math.min(leftUs, link.tuning().maxLeaseUs());
        int budgetUs = (int) (leaseUs * (granted ? RESCUE_BUDGET : FIRST_BUDGET) - (double) downlink.setUpUs());
        if (legs.isSaturated()
                && mayLower
                && !downlink.carries(
                        (double) track().segmentBytes() * Integer.bitCount(legs.unverified()) / Chunks.COUNT, leftUs)) {
            switchTo(fitting(segment, leftUs));
            missing = -1;
        }
        int first = Integer.numberOfTrailingZeros(missing);
        boolean rescue = legs.failures() > 0 || (legs.unassigned() >>> first & 1) == 0;
        Asker.Query query = new Asker.Query(
                segment,
                runLength(missing, first),
                purpose == Purpose.STARTUP && congestion.isEvident(now) ? Purpose.PLAY : purpose,
                !pace.hasAsked(),
                mayDowngrade && !granted,
                rescue,
                Math.max(1, budgetUs),
                leaseUs,
                legs.avoid());
        awaitedNumber = asker.ask(step, query, this::onReply);
        pace.onAsk(asker.overdueUs(step) + (purpose == Purpose.FOLLOW ? Sizes.PARK_US : 0), now);
    }

    private void onReply(Reply reply) {
        long now = link.nowUs();
        if (!answered && !done) {
            answered = true;
            requester.onDecision();
        }
        expendable &= congestion.queueUs(now) > 0;
        if (!done) {
            yieldToCongestion();
        }
        boolean used = false;
        for (Grant grant : reply.grants()) {
            if (!done && !expendable && use(grant, now)) {
                used = true;
            } else {
                asker.review(grant, Outcome.UNUSED, 0);
            }
        }
        overLimit = reply.overLimit();
        retryUs = Math.max(1_000, reply.retryUs());
        search.onReply(reply);
        boolean settles = used || (awaited != null && reply.number() == awaitedNumber);
        pace.onAnswer(settles, now);
        awaited = settles ? null : awaited;
        if (done) {
            return;
        }
        if (used) {
            granted = true;
            search.restart();
        } else if (purpose == Purpose.FOLLOW && reply.number() == awaitedNumber) {
            // The shard has no source of its own to offer, so this relay looks further afield.
            finish();
            requester.onRefused(Refusal.NO_CAPACITY, 0);
        } else if (isProbe() && reply.liveEdge() >= 0) {
            finish();
            requester.onRefused(Refusal.NOT_PUBLISHED, track().segmentMs());
        }
        advance();
    }

    private boolean use(Grant grant, long now) {
        legs.observe(now);
        int missing = missing(now);
        if (missing == 0 || !hasTimeFor(TRANSFER_ROUND_TRIPS, now)) {
            return false;
        }
        long offered = grant.ticket().segment();
        if (offered != segment) {
            if (!mayDowngrade || !isBelow(SegmentKey.track(offered))) {
                return false;
            }
            switchTo(offered);
            missing = -1;
        }
        // Taking the tail of the gap lets a late source keep the chunks that it is about to deliver.
        int first = Integer.numberOfTrailingZeros(missing);
        int end = first + runLength(missing, first);
        legs.open(grant, Math.max(first, end - grant.ticket().chunks()), end, now);
        return true;
    }

    /** A request for the highest sequence number only asks where the live edge is. */
    private boolean isProbe() {
        return title.live() && segment == SegmentKey.whole(segment);
    }

    private boolean isForPlayer() {
        return purpose == Purpose.PLAY || purpose == Purpose.STARTUP;
    }

    /** The wished segment on the rung that congestion allows now. Of live rungs, only the lowest has relays ready. */
    private long restrained() {
        int rungs = congestion.rungs(Scatter.unit(link.me().id() + deadlineUs));
        return SegmentKey.onTrack(
                wished, title.descend(SegmentKey.track(wished), title.live() && rungs > 0 ? Integer.MAX_VALUE : rungs));
    }

    /** Starts again on a lower rung, if congestion has grown and that rung is less than what is left to fetch. */
    private void yieldToCongestion() {
        if (mayDowngrade && congestion.isRestrained()) {
            long lower = restrained();
            double leftBytes = (double) track().segmentBytes() * Integer.bitCount(legs.unassigned()) / Chunks.COUNT;
            if (isBelow(SegmentKey.track(lower))
                    && title.tracks().get(SegmentKey.track(lower)).segmentBytes() < leftBytes) {
                switchTo(lower);
            }
        }
    }

    /** The best rung, from this one down, that the home's own link can carry in time. */
    private long fitting(long from, long timeUs) {
        int track = SegmentKey.track(from);
        for (int rungs = title.rungsBelow(track);
                rungs > 0 && !downlink.carries(title.tracks().get(track).segmentBytes(), timeUs);
                rungs--) {
            track = title.descend(track, 1);
        }
        return SegmentKey.onTrack(from, track);
    }

    private void switchTo(long lower) {
        legs.closeAll();
        segment = lower;
        legs = newLegs();
    }

    private boolean isBelow(int candidate) {
        int track = SegmentKey.track(segment);
        int rungs = title.rungsBelow(track) - title.rungsBelow(candidate);
        return rungs > 0 && title.descend(track, rungs) == candidate;
    }

    private void finish() {
        done = true;
        legs.closeAll();
    }

    private Refusal reason() {
        if (!answered) {
            return Refusal.NO_SCHEDULER;
        }
        if (overLimit) {
            return Refusal.OVER_LIMIT;
        }
        int edge = asker.liveEdge(SegmentKey.rendition(segment));
        if (!granted && edge >= 0 && SegmentKey.sequence(segment) > edge) {
            return Refusal.NOT_PUBLISHED;
        }
        return granted ? Refusal.TOO_SLOW : Refusal.NO_CAPACITY;
    }

    private Track track() {
        return Objects.requireNonNull(title.track(SegmentKey.track(segment)));
    }

    private Legs newLegs() {
        return new Legs(
                link, asker, downlink, congestion, transport.assemble(segment), track().segmentBytes(), this::advance);
    }

    private static int runLength(int mask, int first) {
        return Math.min(Chunks.COUNT - first, Integer.numberOfTrailingZeros(~(mask >>> first)));
    }
}
