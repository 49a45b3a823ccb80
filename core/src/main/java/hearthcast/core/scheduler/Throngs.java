package hearthcast.core.scheduler;

import hearthcast.core.catalog.Hand;
import hearthcast.core.catalog.Reel;
import hearthcast.protocol.Times;
import java.util.Iterator;
import java.util.function.IntSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Gets a run from one source to as many boxes as a throng needs. Each takes one {@link Hand}, since a box that took the whole run
 * would spend most of what it can send on paying that back.
 *
 * <p>A hand's copies form a tree, which fills level by level. Its two leaders ask an origin or shelves, and feed each other. Any
 * other copy subscribes to two older ones, as a relay does. The numbers come from journal/premiere.md.
 */
final class Throngs {
    /** Its boxes must be able to send so many times what a throng plays, since they also feed each other. */
    private static final double SUPPLY = 1.8;

    /** A joiner at once reads several segments ahead, so it weighs as much as those who join in this time. */
    private static final double JOINERS_S = 20;

    /** A throng whose copies need more than this share of one shard's uplinks is spread over all of them. */
    private static final double ANCHOR_SHARE = 0.15;

    /** A box must be able to send so many times what its hand takes to play, or else half of what the mean box can. */
    private static final double GAIN = 5;

    /** With one, a box that overstated its uplink held up its whole hand. */
    private static final int LEADERS = 2;

    private static final int PARENTS = 2;
    private static final int LEAST_COPIES = LEADERS + 1;
    private static final int MOST_ORDERS = LEADERS * Hand.COUNT;

    /** For how many children a box of the mean speed has a place. More would make each hop slower than it is worth. */
    private static final double PLACES = 2.3;

    private static final int MOST_PLACES = 8;
    private static final int MOST_LOOKED_AT = 32;

    /** A copy that has parents is named others only after this long, when those have had time to fail. */
    private static final long SETTLING_US = 2_000_000;

    /** Leaders go ahead of most else at an origin, so those of throngs below this size take only this share of the cap. */
    private static final int LARGE = 100;

    private static final double CAP_SHARE = 0.4;

    private final Roster roster;
    private final Census census;
    private final Central central;
    private final Crowds crowds;
    private final Orders orders;
    private final IntSupplier shards;

    /** Until when the runs that it has dealt have used up its part of the cap. */
    private long paidUs = Times.LONG_AGO;

    /** @param shards how many the region has */
    Throngs(Roster roster, Census census, Central central, Crowds crowds, Orders orders, IntSupplier shards) {
        this.roster = roster;
        this.census = census;
        this.central = central;
        this.crowds = crowds;
        this.orders = orders;
        this.shards = shards;
    }

    /** What the hands can send of this rung between them, going by the weakest. */
    static double bytesPerS(Crowd crowd, int rung) {
        return crowd.isDealt()
                ? Hand.COUNT * crowd.carriers(weakest(crowd, rung)).bytesPerS(rung)
                : 0;
    }

    /** How many of an answer's places go to boxes that have the whole run. */
    int placesForWholes(Question ask, Crowd crowd, int count) {
        Carried child = child(ask, crowd);
        if (child != null && !child.root) {
            return Math.min(count, child.places == Carried.UNPLACED ? 0 : 1);
        } else if (ask.forCopy) {
            return Math.min(count, PARENTS);
        }
        double wholes = crowd.shelvedBytesPerS + crowd.carriers(Hand.ALL).bytesPerS;
        double hands = bytesPerS(crowd, 0);
        return hands == 0 ? count : (int) Math.round(count * wholes / (wholes + hands));
    }

    /** Names up to so many boxes that have a hand, and returns whether it may have more. A viewer gets all hands evenly. */
    boolean name(Question ask, Crowd crowd, int count, Shortlist list) {
        Carried child = child(ask, crowd);
        if (child != null) {
            nameParents(ask, child, list);
            return true;
        }
        int left = count;
        int first = ask.sequence() == 0 && !ask.forCopy ? Hand.OPENING : ask.sequence();
        for (int nth = 0; nth < Hand.COUNT && left > 0; nth++) {
            // Another shard's copy asks for its own hand.
            int share = ask.forCopy && nth == 0 ? Math.min(left, PARENTS) : Math.ceilDiv(left, Hand.COUNT - nth);
            left -= draw(ask, crowd, Hand.of(first + nth), share, list);
        }
        return left <= 0;
    }

    /** Whether shelves have the run, or the cap has room for it. */
    boolean canFetch(Crowd crowd, long nowUs) {
        return crowd.isDealt() || crowd.shelvedBytesPerS > 0 || paidUs <= nowUs || crowd.viewers(nowUs) >= LARGE;
    }

    /** Orders hands until they and the whole copies would carry the throng that is coming. */
    void order(Question ask, Crowd crowd, int rung, Shortlist list) {
        Reel reel = crowd.reel;
        double viewers = ask.sequence() == 0 ? crowd.viewers(JOINERS_S, ask.nowUs) : crowd.viewers(ask.nowUs);
        double lackedBytesPerS = SUPPLY * viewers * reel.bytesPerS(rung)
                - crowd.shelvedBytesPerS
                - crowd.carriers(Hand.ALL).bytesPerS(rung);
        double leastBytesPerS = Math.min(GAIN * reel.bytesPerS(rung) / Hand.COUNT, meanBytesPerS() / 2);
        crowd.isSpread =
                shards.getAsInt() > 1 && lackedBytesPerS > (crowd.isSpread ? 0 : ANCHOR_SHARE * census.bytesPerS());
        if (!crowd.isDealt() && crowd.shelvedBytesPerS == 0 && lackedBytesPerS > 0) {
            double bytesPerS = Math.max(reel.bytesPerS(rung) / 2, CAP_SHARE * (double) central.bytesPerS());
            paidUs = ask.nowUs + (long) (1e6 * (double) reel.copyBytes(rung) / bytesPerS);
        }
        for (int nth = 0; nth < MOST_ORDERS && lackedBytesPerS > 0; nth++) {
            int hand = weakest(crowd, rung);
            Crowd.Carriers copies = crowd.carriers(hand);
            copies.leaders.removeIf(leader -> leader.rung < Math.min(1, rung) || !leader.serves(roster, ask.nowUs));
            boolean leads = !ask.crowd && ask.first && copies.leaders.size() < LEADERS;
            int count = rung > 0 ? copies.upper : copies.count;
            boolean isEnough = Hand.COUNT * copies.bytesPerS(rung) >= lackedBytesPerS || Hand.COUNT * count >= viewers;
            Carried copy = !leads && count >= LEAST_COPIES && isEnough
                    ? null
                    : orders.deal(crowd, ask, hand, rung, leads, leastBytesPerS);
            if (copy == null) {
                return;
            } else if (leads) {
                copies.leaders.add(copy);
                place(copy);
            } else {
                list.add(copy.box, -1);
            }
        }
    }

    /** The hand that the asker is copying, if any. */
    private @Nullable Carried child(Question ask, Crowd crowd) {
        Carried copy = ask.forCopy ? crowds.carried(ask.home, crowd) : null;
        return copy != null && copy.stripe != Hand.ALL ? copy : null;
    }

    private void nameParents(Question ask, Carried child, Shortlist list) {
        Crowd.Carriers hand = child.crowd.carriers(child.stripe);
        if (child.root) {
            hand.leaders.stream()
                    .filter(other -> other.serves(roster, ask.nowUs))
                    .forEach(other -> list.add(other.box, -1));
        } else if (child.places == Carried.UNPLACED) {
            adopt(child, hand.vacant.iterator(), ask.nowUs, list);
            place(child);
        } else if (ask.connected == 0 || ask.nowUs - child.sinceUs > SETTLING_US) {
            draw(ask, child.crowd, child.stripe, ask.connected > 0 ? 1 : PARENTS, list);
        }
    }

    private void adopt(Carried child, Iterator<Carried> vacant, long nowUs, Shortlist list) {
        int enough = list.size() + PARENTS;
        for (int left = MOST_LOOKED_AT; left > 0 && vacant.hasNext() && list.size() < enough; left--) {
            Carried parent = vacant.next();
            boolean serves = parent.serves(roster, nowUs);
            int before = list.size();
            if (serves && parent.rung >= child.rung) {
                list.add(parent.box, -1);
            }
            parent.places -= list.size() - before;
            if (!serves || parent.places == 0) {
                vacant.remove();
            }
        }
    }

    /** Lets later copies take this one as a parent. */
    private void place(Carried copy) {
        copy.places = copy.root
                ? PARENTS
                : Math.clamp(Math.round(PLACES * copy.box.bytesPerS / meanBytesPerS()), 1, MOST_PLACES);
        copy.crowd.carriers(copy.stripe).vacant.add(copy);
    }

    private double meanBytesPerS() {
        return Math.max(1, census.bytesPerS() / Math.max(1, census.boxes()));
    }

    private static int draw(Question ask, Crowd crowd, int hand, int count, Shortlist list) {
        list.beginDraw(count);
        list.sample(crowd.carriers(hand).all, crowd.reel.rung(ask.segment));
        return list.endDraw();
    }

    private static int weakest(Crowd crowd, int rung) {
        int weakest = Hand.of(0);
        for (int nth = 1; nth < Hand.COUNT; nth++) {
            int hand = Hand.of(nth);
            weakest = crowd.carriers(hand).bytesPerS(rung)
                            < crowd.carriers(weakest).bytesPerS(rung)
                    ? hand
                    : weakest;
        }
        return weakest;
    }
}
