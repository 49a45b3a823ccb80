package hearthcast.core.scheduler;

import hearthcast.core.auth.Mac;
import hearthcast.wire.Outcome;
import hearthcast.wire.ReviewDecoder;
import org.agrona.collections.Long2LongCounterMap;
import org.jspecify.annotations.Nullable;

/**
 * Learns boxes' speed and integrity from viewers' reviews, and notices when many boxes fail together.
 *
 * <p>A review must carry the mint of a real lease, and counts once. One viewer cannot sink a box: its complaints count once in a row per
 * box, and for less the more it has complained lately. A box that went silent is only doubted until it answers.
 */
final class Reputation {
    private static final long WINDOW_US = 100_000;
    private static final long COMPLAINTS_REMEMBERED_US = 30_000_000;
    private static final int MOST_COMPLAINERS = 1 << 18;
    private static final float FREE_COMPLAINTS = 3;

    /** So many of one viewer's recent complaints count towards a {@link Jam}. */
    private static final float HEEDED_COMPLAINTS = 30;

    private static final long RECOVERY_US = 10_000_000;

    /** Above this share of bad reviews, the fault is taken to lie less and less with any one box. */
    private static final float ORDINARY_BAD_SHARE = 0.12f;

    /** A roll call needs this many silences in a window, and this share of leases above twice the usual share. */
    private static final int LEAST_SILENCES = 4;

    private static final double ALARMING_SHARE = 0.06;
    private static final long ROLL_CALL_GAP_US = 300_000;
    private static final int ROLL_CALLS_PER_TICK = 2_000;

    /**
     * Each box may be called so many times in a burst, and then once in so long. A shard that loses its boxes has fewer
     * to call each time. One whose network is congested has not, and would add more datagrams than all its viewers send.
     */
    private static final int SAVED_CALLS_PER_BOX = 4;

    private static final double CALL_EARNED_US = 20_000_000;

    private final Context context;
    private final Roster roster;
    private final Slots slots;
    private final Terms terms;
    private final Mac mac = new Mac();
    private final Long2LongCounterMap complaints = new Long2LongCounterMap(0);
    private long forgetComplaintsUs;

    private long windowEndUs;
    private long leasesBefore;
    private double silences;
    private float badShare;
    private double usualShare;
    private long rollCallUs = Long.MIN_VALUE / 2;
    private double callsOwed;
    private int rollCallCursor = Integer.MAX_VALUE;

    Reputation(Context context, Roster roster, Slots slots, Terms terms) {
        this.context = context;
        this.roster = roster;
        this.slots = slots;
        this.terms = terms;
    }

    /** Called about once a minute, so that a box that gets no work can still earn it back. */
    static void forgive(Lender box) {
        box.trust += (1 - box.trust) * (box.trust > 0.5f ? 0.25f : 0.02f);
        box.usualBytesPerS += (box.advertisedBytesPerS - box.usualBytesPerS) * 0.02f;
    }

    /** Called whenever the box is heard from. */
    static void recover(Lender box, long elapsedUs) {
        box.bytesPerS += (box.usualBytesPerS - box.bytesPerS) * Math.min(1, (float) elapsedUs / RECOVERY_US);
    }

    /** Returns the box if the review freed one of its slots. */
    @Nullable
    Lender onReview(ReviewDecoder review) {
        long viewer = context.link.inbound().home();
        Lender box = roster.byId(review.box());
        Outcome outcome = review.outcome();
        if (box == null
                || !mac.useMasterKey(
                        context.link.keyring(), context.link.inbound().epoch())
                || mac.mintedBytes(box.id, box.term, review.number(), viewer, review.mint()) < 0) {
            context.count(ShardCounter.REVIEWS_FORGED);
            return null;
        }
        context.count(ShardCounter.REVIEWS);
        int sharers = outcome == Outcome.SLOW ? Math.max(1, box.leased) : box.slotCount();
        boolean freed = slots.giveUp(box, review.number(), viewer);
        if (!isFirstReview(box, review.number())) {
            roster.rescore(box);
            return freed ? box : null;
        }
        float weight = outcome == Outcome.DELIVERED || outcome == Outcome.UNUSED ? 0 : weigh(box, viewer);
        if (outcome != Outcome.UNUSED) {
            badShare += ((outcome == Outcome.DELIVERED ? 0 : 1) - badShare) * 0.01f;
        }
        float blame = weight * lasting();
        switch (outcome) {
            case DELIVERED -> {
                box.trust += (1 - box.trust) * 0.05f;
                measure(box, review.bytesPerS(), sharers, 0.15f);
            }
            case SLOW -> measure(box, review.bytesPerS(), sharers, 0.7f * weight);
            case SILENT -> {
                box.trust *= 1 - 0.12f * blame;
                silences += weight;
                if (weight > 0 && !box.doubted) {
                    terms.doubt(box);
                }
            }
            case BROKEN -> {
                box.trust *= 1 - 0.15f * blame;
                if (weight > 0 && !box.doubted) {
                    terms.doubt(box);
                }
            }
            case TURNED_AWAY -> box.trust *= 1 - 0.05f * blame;
            case CORRUPT -> box.trust *= 1 - 0.75f * weight;
            default -> {}
        }
        roster.rescore(box);
        return freed ? box : null;
    }

    void onTick() {
        if (context.nowUs >= forgetComplaintsUs) {
            forgetComplaintsUs = context.nowUs + COMPLAINTS_REMEMBERED_US;
            complaints.clear();
        }
        if (context.nowUs >= windowEndUs) {
            closeWindow();
        }
        for (int left = ROLL_CALLS_PER_TICK; left > 0 && rollCallCursor < roster.size(); rollCallCursor++) {
            Lender box = roster.at(rollCallCursor);
            if (box != null && roster.isUsable(box) && box.heardUs < rollCallUs - WINDOW_US) {
                terms.doubt(box);
                callsOwed++;
                left--;
            }
        }
        if (rollCallCursor >= roster.size()) {
            rollCallCursor = Integer.MAX_VALUE;
        }
    }

    private static boolean isFirstReview(Lender box, int number) {
        int age = box.nextNumber - 1 - number;
        long bit = age >= 0 && age < Long.SIZE ? box.unreviewed & 1L << age : 0;
        box.unreviewed &= ~bit;
        return bit != 0;
    }

    private void closeWindow() {
        long leases = context.counters.get(ShardCounter.LEASES);
        double share = silences / (double) Math.max(1, leases - leasesBefore);
        boolean alarming = silences >= LEAST_SILENCES && share > 2 * usualShare + ALARMING_SHARE;
        callsOwed = Math.max(0, callsOwed - roster.size() * (WINDOW_US / CALL_EARNED_US));
        boolean mayCall = context.nowUs - rollCallUs >= ROLL_CALL_GAP_US
                && rollCallCursor == Integer.MAX_VALUE
                && callsOwed < (double) SAVED_CALLS_PER_BOX * roster.size();
        if (alarming && mayCall) {
            context.count(ShardCounter.ROLL_CALLS);
            rollCallUs = context.nowUs;
            rollCallCursor = 0;
        }
        // A small shard's window stays open until it has seen enough to judge by.
        if (alarming || leases - leasesBefore >= 10 * LEAST_SILENCES) {
            usualShare += (Math.min(share, 0.2) - usualShare) * 0.02;
            leasesBefore = leases;
            silences = 0;
        }
        windowEndUs = context.nowUs + WINDOW_US;
    }

    /** How much of a complaint should stick to the box. */
    private float lasting() {
        float share = ORDINARY_BAD_SHARE / Math.max(ORDINARY_BAD_SHARE, badShare);
        return share * share;
    }

    private float weigh(Lender box, long viewer) {
        context.count(ShardCounter.REVIEWS_BAD);
        if (box.lastAccuser == viewer) {
            return 0;
        }
        box.lastAccuser = viewer;
        float count =
                complaints.size() < MOST_COMPLAINERS ? complaints.incrementAndGet(viewer) : complaints.get(viewer) + 1;
        if (count <= HEEDED_COMPLAINTS) {
            context.count(ShardCounter.REVIEWS_BAD_HEEDED);
        }
        float share = FREE_COMPLAINTS / Math.max(FREE_COMPLAINTS, count);
        return share * share;
    }

    /** One upload's speed bounds the uplink from below, and from above when multiplied by those that shared it. */
    private void measure(Lender box, float bytesPerS, int sharers, float weight) {
        if (bytesPerS > 0) {
            float least = Math.min(bytesPerS, box.advertisedBytesPerS);
            float nearest = Math.clamp(box.bytesPerS, least, Math.max(least, bytesPerS * sharers));
            box.bytesPerS += (nearest - box.bytesPerS) * weight;
            float usual = Math.clamp(box.usualBytesPerS, least, Math.max(least, bytesPerS * sharers));
            box.usualBytesPerS += (usual - box.usualBytesPerS) * weight * (usual < box.usualBytesPerS ? lasting() : 1);
        }
    }
}
