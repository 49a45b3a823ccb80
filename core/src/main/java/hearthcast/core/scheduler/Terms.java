package hearthcast.core.scheduler;

import hearthcast.core.Env;
import hearthcast.core.Tuning;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Mac;
import hearthcast.core.box.Offer;
import hearthcast.core.predict.StayPredictor;
import hearthcast.core.wire.Inbound;
import hearthcast.wire.AckEncoder;
import hearthcast.wire.HabitsDecoder;
import hearthcast.wire.HelloDecoder;
import hearthcast.wire.LendDecoder;
import hearthcast.wire.PledgeDecoder;
import hearthcast.wire.RenewDecoder;
import hearthcast.wire.Standing;
import hearthcast.wire.WelcomeEncoder;
import org.jspecify.annotations.Nullable;

/**
 * Takes in the terms that boxes lend, and watches them run out.
 *
 * <p>A pledge is counted from a time stamp of this shard's that the box echoes, never from when it is read, so one that
 * waited in a buffer or was replayed gives no extra time. Stamps that open a term come with a cookie under a key drawn
 * at start, which makes a restarted shard a stranger to every earlier term.
 */
final class Terms {
    private static final int STAY_HORIZON_S = 60;

    /** No box is believed to upload faster than a gigabit. */
    private static final long MOST_BYTES_PER_S = 125_000_000;

    /** A box that has been gone this long no longer counts as holding its shelves, so that they are copied again. */
    private static final long HOLDS_ON_US = 60_000_000;

    /** A box that is back within this time keeps its reputation. */
    private static final long REMEMBER_US = 600_000_000;

    /** Idle boxes ask for an ack with every fourth renewal, and so take longer to leave a dead shard. */
    private static final int PATIENCE_US = 30_000_000;

    /** In a smaller shard acks cost next to nothing, and every box counts. */
    private static final int MANY_BOXES = 1_000;

    /** Every box is looked at once in this many ticks. */
    private static final int SWEEP_TICKS = 8;

    private final Env env;
    private final Context context;
    private final Roster roster;
    private final Slots slots;
    private final Load load;
    private final Mac cookies = new Mac();
    private final StayPredictor predictor = new StayPredictor(STAY_HORIZON_S);
    private final WelcomeEncoder welcome = new WelcomeEncoder();
    private final AckEncoder ack = new AckEncoder();
    private final int[] due = new int[64];
    private boolean draining;
    private int cursor;

    @SuppressWarnings("UnusedVariable")
    private long peeked;

    Terms(Env env, Context context, Roster roster, Slots slots, Load load) {
        this.load = load;
        this.env = env;
        this.context = context;
        this.roster = roster;
        this.slots = slots;
        cookies.use(new Key(env.random().nextLong(), env.random().nextLong()));
    }

    void drain(boolean now) {
        draining = now;
    }

    void onHello(HelloDecoder hello) {
        if (!draining && HomeId.region(inbound().home()) == context.region) {
            context.link.reply(context.link
                    .begin(welcome)
                    .boxClockUs(hello.boxClockUs())
                    .stampUs(context.nowUs)
                    .cookie(cookie(context.nowUs))
                    .wallMs(env.wallMs()));
        }
    }

    void onLend(LendDecoder lend) {
        PledgeDecoder pledge = lend.pledge();
        boolean sane =
                lend.slots() > 0 && lend.slots() <= Offer.MAX_SLOTS && lend.uplinkBytesPerS() > 0 && pledge.term() > 0;
        Lender box = null;
        if (sane && lend.cookie() == cookie(pledge.stampUs()) && endUs(pledge) > context.nowUs) {
            box = roster.byId(inbound().home());
            box = box == null ? roster.add(inbound().home()) : box;
        }
        if (box != null && box.term != pledge.term() && box.termEndUs <= context.nowUs) {
            open(box, lend);
        }
        if (box == null || box.term != pledge.term()) {
            context.count(ShardCounter.TERMS_REFUSED);
            replyUnknown(pledge.term());
            return;
        }
        extend(box, pledge, lend.habits());
        acknowledge(box, Standing.GOOD);
    }

    /** Returns the box if the renewal freed one of its slots. */
    @Nullable
    Lender onRenew(RenewDecoder renew) {
        PledgeDecoder pledge = renew.pledge();
        Lender box = lender(pledge.term());
        if (box == null) {
            replyUnknown(pledge.term());
            return null;
        }
        context.count(ShardCounter.RENEWALS);
        boolean freed = renew.spent() >= 0 && slots.release(box, renew.spent());

        extend(box, pledge, renew.habits());
        if (renew.wantsAck() != 0 || draining) {
            acknowledge(box, Standing.GOOD);
        }
        return freed ? box : null;
    }

    /** The sender of the current datagram, if it has lent this term from this address. */
    @Nullable
    Lender lender(long term) {
        Lender box = roster.byId(inbound().home());
        return box != null && box.term == term && box.address == context.link.sender() ? box : null;
    }

    /** Gives the box no more work until it has answered. */
    void doubt(Lender box) {
        context.count(ShardCounter.BOXES_CALLED);
        box.doubted = true;
        roster.rescore(box);
        acknowledge(box, Standing.ROLL_CALL);
    }

    void onTick() {
        int end = Math.min(roster.size(), cursor + Math.ceilDiv(roster.size(), SWEEP_TICKS));
        while (cursor < end) {
            int count = 0;
            for (; count < due.length && (cursor = roster.nextDue(cursor, end)) < end; cursor++) {
                due[count++] = cursor;
            }
            peeked += roster.peek(due, count);
            for (int i = 0; i < count; i++) {
                Lender box = roster.at(due[i]);
                if (box != null) {
                    review(box);
                }
            }
        }
        cursor = end < roster.size() ? end : 0;
    }

    private void review(Lender box) {
        long leaseEndUs = slots.expire(box);
        long dueUs = roster.unusableFromUs(box);
        // One lost renewal is no departure.
        long goneUs = box.termEndUs + context.tuning.renewEveryUs() / 2;
        if (context.nowUs - box.termEndUs >= REMEMBER_US) {
            roster.remove(box);
            return;
        } else if (context.nowUs - box.termEndUs >= HOLDS_ON_US) {
            learn(box, false);
            roster.forgetShelves(box);
            dueUs = box.termEndUs + REMEMBER_US;
        } else if (goneUs <= context.nowUs) {
            learn(box, false);
            dueUs = box.termEndUs + HOLDS_ON_US;
        } else if (dueUs <= context.nowUs) {
            dueUs = goneUs;
        }
        roster.setDue(box, Math.min(dueUs, leaseEndUs));
        roster.rescore(box);
    }

    /** The old term has ended, and so have all its leases. */
    private void open(Lender box, LendDecoder lend) {
        slots.expire(box);
        context.count(ShardCounter.TERMS);
        box.term = lend.pledge().term();
        box.address = context.link.sender();
        box.epoch = inbound().epoch();
        box.slots = new long[lend.slots() * Lender.LONGS_PER_SLOT];
        box.nextNumber = 0;
        box.boxClockUs = Long.MIN_VALUE;
        box.stockSequence = 0;
        // Until it has had time to list its shelves, the box would look empty.
        box.fillingUntilUs = context.nowUs + 1_000_000;
        box.cacheBytes = lend.cacheBytes();
        float advertised = (float) Math.min(lend.uplinkBytesPerS(), MOST_BYTES_PER_S);
        if (advertised != box.advertisedBytesPerS) {
            box.bytesPerS = box.advertisedBytesPerS == 0 ? advertised : Math.min(advertised, box.bytesPerS);
            box.usualBytesPerS = box.bytesPerS;
            box.advertisedBytesPerS = advertised;
        }
    }

    private void extend(Lender box, PledgeDecoder pledge, HabitsDecoder habits) {
        box.termEndUs = Math.max(box.termEndUs, endUs(pledge));
        if (pledge.boxClockUs() > box.boxClockUs) {
            box.boxClockUs = pledge.boxClockUs();
            Reputation.recover(box, context.nowUs - box.heardUs);
            box.heardUs = context.nowUs;
            box.doubted = false;
        }
        if (box.sampledUs < 0 || context.nowUs - box.sampledUs >= STAY_HORIZON_S * 1_000_000L) {
            learn(box, true);
            box.uptimeS = habits.uptimeS();
            box.departuresPerDay = habits.departuresPerDay();
            box.habit = habits.habit();
            box.sampledUs = context.nowUs;
            box.stays = context.tuning.prediction()
                    ? (float) predictor.pStays(box.uptimeS, box.departuresPerDay, box.habit)
                    : 1;
            Reputation.forgive(box);
        }
        slots.reschedule(box);
        roster.rescore(box);
    }

    private void learn(Lender box, boolean stayed) {
        if (box.sampledUs >= 0) {
            predictor.learn(box.uptimeS, box.departuresPerDay, box.habit, stayed);
            box.sampledUs = -1;
        }
    }

    private long endUs(PledgeDecoder pledge) {
        long pledgedUs = Tuning.discountDrift((long) pledge.heldUs() + pledge.remainingUs());
        return Math.min(Math.min(pledge.stampUs(), context.nowUs) + pledgedUs, context.nowUs + Tuning.MOST_TERM_US);
    }

    private void acknowledge(Lender box, Standing standing) {
        context.count(ShardCounter.ACKS);

        context.send(
                box,
                context.link
                        .begin(ack)
                        .term(box.term)
                        .stampUs(context.nowUs)
                        .digest(box.digest)
                        .patienceUs(hasBoxesToSpare() ? PATIENCE_US : 0)
                        .standing(draining && standing == Standing.GOOD ? Standing.DRAINING : standing));
    }

    private boolean hasBoxesToSpare() {
        return load.boxes() >= MANY_BOXES && load.isEasy();
    }

    private void replyUnknown(long term) {
        context.link.reply(context.link
                .begin(ack)
                .term(term)
                .standing(Standing.UNKNOWN)
                .stampUs(0)
                .digest(0)
                .patienceUs(0));
    }

    private long cookie(long stampUs) {
        return cookies.cookie(inbound().home(), context.link.sender(), stampUs);
    }

    private Inbound inbound() {
        return context.link.inbound();
    }
}
