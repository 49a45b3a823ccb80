package hearthcast.core.scheduler;

import hearthcast.core.guard.RateCounter;
import hearthcast.protocol.Counters;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.Outcome;
import hearthcast.protocol.message.ReviewDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.ServerLink;

/**
 * Learns boxes' speed and integrity from viewers' reviews.
 *
 * <p>A review must carry the mint of a real, recent grant, and a verdict on it counts once. One viewer cannot sink a box: its reviews count once in a row per box,
 * and its complaints for less the more it has complained lately. Failing to connect, or to read a manifest of a later release, is no fault of the box.
 */
final class Reputation {
    private static final long COMPLAINTS_REMEMBERED_US = 30_000_000;
    private static final float FREE_COMPLAINTS = 4;

    /** How long a box takes to be forgiven most of a slow spell or a small fault. A corrupt one takes ten times as long. */
    private static final float FORGIVEN_US = 100_000_000;

    private final ServerLink link;
    private final Roster roster;
    private final RollCall rollCall;
    private final Counters<ShardCounter> counters;
    private final Mac mac = new Mac();
    private final RateCounter complaints = new RateCounter(COMPLAINTS_REMEMBERED_US);

    Reputation(ServerLink link, Roster roster, RollCall rollCall, Counters<ShardCounter> counters) {
        this.link = link;
        this.roster = roster;
        this.rollCall = rollCall;
        this.counters = counters;
    }

    /** A box cannot shed a poor measurement by changing its claim. */
    static void onAdvertised(Member box, float bytesPerS) {
        boolean wasSlow = box.bytesPerS < box.advertisedBytesPerS / 2;
        box.bytesPerS = Math.min(bytesPerS, wasSlow ? box.bytesPerS : Float.MAX_VALUE);
    }

    static boolean isReviewed(Member box, int number) {
        int age = box.nextGrant - 1 - number;
        return ((age & -Long.SIZE) | (box.unreviewed >>> age & 1)) == 0;
    }

    static void onGrant(Member box) {
        box.unreviewed = box.unreviewed << 1 | 1;
        box.unaccused = box.unaccused << 1 | 1;
        box.uncounted = box.uncounted << 1 | 1;
    }

    /** So that a box that gets no work can still earn it back. */
    static void forgive(Member box, long elapsedUs) {
        float share = (float) elapsedUs / FORGIVEN_US;
        box.trust += (1 - box.trust) * (box.trust > 0.5f ? share : share / 10);
        box.bytesPerS += Math.max(0, box.advertisedBytesPerS - box.bytesPerS) * share;
    }

    void onReview(ReviewDecoder review, long nowUs) {
        long viewer = link.inbound().home();
        Member box = roster.byId(review.box());
        Outcome outcome = review.outcome();
        if (box == null
                || !mac.useMasterKey(link.keyring(), link.inbound().epoch())
                || !mac.isRunMint(box.id, box.term, review.grant(), viewer, review.mint())) {
            counters.increment(ShardCounter.REVIEWS_FORGED);
            return;
        }
        counters.increment(ShardCounter.REVIEWS);
        long age = box.nextGrant - 1L - review.grant();
        long bit = age >= 0 && age < Long.SIZE ? 1L << age : 0;
        boolean isFirst = (box.unreviewed & bit) != 0;
        boolean isLate = outcome == Outcome.CORRUPT || outcome == Outcome.SLOW;
        boolean isNews = isFirst || (isLate && (box.unaccused & bit) != 0);
        box.unreviewed &= ~bit;
        box.unaccused &= isLate ? ~bit : -1;
        if ((box.uncounted & bit) != 0 && outcome != Outcome.UNANSWERED) {
            box.uncounted &= ~bit;
            Router router = box.candidates.router;
            counters.increment(
                    outcome == Outcome.UNREACHABLE ? ShardCounter.unreachable(router) : ShardCounter.connected(router));
        }
        if (isNews && (box.lastReviewer != viewer || outcome == Outcome.CORRUPT && box.trust > 0.5f)) {
            box.lastReviewer = viewer;
            judge(box, outcome, review.bytesPerS(), weigh(viewer, outcome, nowUs), nowUs);
        }
        roster.rescore(box, nowUs);
    }

    private void judge(Member box, Outcome outcome, float bytesPerS, float weight, long nowUs) {
        switch (outcome) {
            case DELIVERED -> {
                box.trust += (1 - box.trust) * 0.2f;
                measure(box, bytesPerS);
            }
            case CORRUPT -> box.trust *= 1 - 0.75f * weight;
            case SLOW -> box.bytesPerS *= 1 - 0.4f * weight;
            case UNANSWERED, UNREACHABLE -> rollCall.onComplaint(box, nowUs);
            default -> {
                // All of a relay's guests miss it at once, and would leave it useless long after its return.
                box.trust *= box.doubted && box.relays > 0 ? 1 : 1 - 0.12f * weight;
                rollCall.onComplaint(box, nowUs);
            }
        }
    }

    private float weigh(long viewer, Outcome outcome, long nowUs) {
        if (outcome == Outcome.DELIVERED || outcome == Outcome.UNANSWERED || outcome == Outcome.UNREACHABLE) {
            return 1;
        }
        counters.increment(ShardCounter.REVIEWS_BAD);
        float share = FREE_COMPLAINTS / Math.max(FREE_COMPLAINTS, complaints.count(viewer, 1, nowUs));
        counters.add(ShardCounter.REVIEWS_BAD_HEEDED, share == 1 ? 1 : 0);
        return share * share;
    }

    /** One upload's speed bounds the uplink from below, and from above when multiplied by those that may have shared it and the household. */
    private static void measure(Member box, float bytesPerS) {
        if (bytesPerS > 0) {
            float least = Math.clamp(bytesPerS, box.advertisedBytesPerS / 64, box.advertisedBytesPerS);
            box.bytesPerS += (Math.clamp(box.bytesPerS, least, 2 * least * box.slots) - box.bytesPerS) / 3;
        }
    }
}
