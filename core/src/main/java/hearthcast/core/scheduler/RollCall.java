package hearthcast.core.scheduler;

import hearthcast.protocol.Counters;
import hearthcast.protocol.Times;
import hearthcast.protocol.message.Standing;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Iterator;
import java.util.function.Supplier;

/**
 * Finds out whether boxes that viewers complain of are still there, and notices when many have gone together.
 *
 * <p>A box that is called gets no work until it answers. Only calls that go unanswered raise the alarm, so a pair that
 * cannot connect, or a congested path, is never taken for an outage.
 *
 * <p>One that answers late while others are prompt would hold up every viewer and child that it is named to. So it rests, and is
 * called again, until it is prompt too. That also relieves its line. See journal/late-boxes.md.
 */
final class RollCall {
    private static final long ANSWER_US = 300_000;

    private static final long REST_US = 5_000_000;

    /** A prompt answer shows for this long that the shard's own link is sound. */
    private static final long WITNESS_US = 2_000_000;

    /** So many unanswered calls within about a second, and this share of the boxes, are no ordinary churn. */
    private static final double LEAST_UNANSWERED = 5;

    private static final double UNANSWERED_SHARE = 0.002;

    /** The whole roll is called over this time, so that the calls and answers crowd out no asks. */
    private static final long ROLL_US = 4_000_000;

    /** If fewer than this share of the first answer, the rest get no work either until they are called. */
    private static final double MASS_OUTAGE = 0.6;

    /** A tick looks at no more boxes than this, so that it holds up no asks. */
    private static final int MOST_PER_TICK = 8_192;

    private static final int IDLE = Integer.MAX_VALUE;

    private enum Cause {
        COMPLAINT,
        ROLL,
        /** It has been late: with a beat, or with its last answer. */
        LATENESS
    }

    private record Call(Member box, long atUs, Cause cause) {}

    private final Roster roster;
    private final Registry registry;
    private final Counters<ShardCounter> counters;
    private final ArrayDeque<Call> calls = new ArrayDeque<>();
    private final ArrayDeque<Call> missed = new ArrayDeque<>();
    /** They are called first, since each that is in doubt is replaced at once, and its successor has to catch up. */
    private final Supplier<Iterator<Member>> relays;

    private Iterator<Member> uncalledRelays = Collections.emptyIterator();
    private double unanswered;
    private boolean congested;
    private long rollUs = Times.LONG_AGO;
    private long promptUs = Times.LONG_AGO;
    private long promptBeatUs = Times.LONG_AGO;
    private int cursor = IDLE;
    private int doubting = IDLE;
    private double owed;
    private int sampled;
    private int answered;
    private boolean allDoubted;

    RollCall(Roster roster, Registry registry, Counters<ShardCounter> counters, Supplier<Iterator<Member>> relays) {
        this.relays = relays;
        this.roster = roster;
        this.registry = registry;
        this.counters = counters;
    }

    static void onHeard(Member box) {
        box.doubted = rests(box);
    }

    private static boolean rests(Member box) {
        return box.restsInTerm == box.term;
    }

    /** When the roll was last called. */
    long rollUs() {
        return rollUs;
    }

    void onComplaint(Member box, long nowUs) {
        if (!box.doubted && !congested) {
            call(box, Cause.COMPLAINT, nowUs);
        }
    }

    /** A beat shows how long it was on its way, so most late boxes are found before any viewer has met them. */
    void onBeat(Member box, long nowUs) {
        if (nowUs - box.calledUs < ANSWER_US && box.heardUs >= box.calledUs) {
            promptUs = nowUs;
            release(box, nowUs);
        }
        if (nowUs - box.heardUs < ANSWER_US / 2) {
            promptBeatUs = nowUs;
        } else if (!box.doubted && !congested && promptBeatUs > box.heardUs && nowUs - box.calledUs > REST_US) {
            call(box, Cause.LATENESS, nowUs);
        }
    }

    /** @param behind whether the shard is behind with its datagrams. Calls would then be lost, and add to the queue. */
    void onTick(long elapsedUs, int boxes, boolean behind, long nowUs) {
        unanswered *= Math.max(0, 1 - (double) elapsedUs / 1e6);
        congested = behind;
        while (!calls.isEmpty() && nowUs - calls.getFirst().atUs >= ANSWER_US) {
            onDue(calls.removeFirst(), nowUs);
        }
        while (!missed.isEmpty() && nowUs - missed.getFirst().atUs >= REST_US) {
            onRested(missed.removeFirst(), nowUs);
        }
        if (cursor == IDLE && unanswered > Math.max(LEAST_UNANSWERED, boxes * UNANSWERED_SHARE)) {
            counters.increment(ShardCounter.ROLL_CALLS);
            cursor = 0;
            uncalledRelays = relays.get();
            rollUs = nowUs;
            allDoubted = false;
        }
        if (sampled >= 4 * LEAST_UNANSWERED) {
            if (cursor != IDLE && !allDoubted && answered < MASS_OUTAGE * sampled) {
                allDoubted = true;
                doubting = cursor;
            }
            sampled = 0;
            answered = 0;
        }
        doubt(nowUs);
        owed = cursor == IDLE
                ? 0
                : owed
                        + (double) Math.max(boxes, roster.size() / 4)
                                * (double) Math.min(elapsedUs, ANSWER_US)
                                / ROLL_US;
        for (int left = MOST_PER_TICK; owed >= 1 && cursor < roster.size() && left > 0; left--) {
            Member box = uncalledRelays.hasNext() ? uncalledRelays.next() : roster.at(cursor++);
            if (box != null
                    && roster.isPresent(box, nowUs)
                    && box.heardUs < rollUs
                    && box.calledUs <= box.heardUs
                    && !rests(box)) {
                call(box, Cause.ROLL, nowUs);
                owed--;
            }
        }
        cursor = cursor < roster.size() ? cursor : IDLE;
    }

    private void onDue(Call call, long nowUs) {
        Member box = call.box;
        if (call.cause == Cause.ROLL) {
            sampled++;
            answered += box.doubted ? 0 : 1;
            return;
        } else if (call.cause == Cause.COMPLAINT) {
            unanswered = Math.max(0, unanswered + (box.doubted ? 1 : -0.5));
        }
        // Only the latest call may begin a rest, since only that one can end it.
        boolean isMissed = box.doubted && box.calledUs == call.atUs;
        if (isMissed && (call.cause == Cause.LATENESS || (!congested && nowUs - promptUs < WITNESS_US))) {
            box.restsInTerm = box.term;
            box.isLate = call.cause == Cause.LATENESS;
            missed.addLast(call);
        }
    }

    private void onRested(Call call, long nowUs) {
        Member box = call.box;
        if (box.calledUs != call.atUs) {
            return;
        } else if (!box.doubted || box.heardUs <= call.atUs || !roster.isPresent(box, nowUs)) {
            // It has a new term, or is away and in doubt until it is heard.
            endRest(box);
        } else if (congested) {
            release(box, nowUs);
        } else {
            call(box, Cause.LATENESS, nowUs);
        }
    }

    private void release(Member box, long nowUs) {
        endRest(box);
        onHeard(box);
        roster.rescore(box, nowUs);
    }

    private static void endRest(Member box) {
        box.restsInTerm = Member.NO_TERM;
        box.isLate = false;
    }

    private void doubt(long nowUs) {
        for (int left = MOST_PER_TICK; doubting < roster.size() && left > 0; left--) {
            Member box = roster.at(doubting++);
            if (box != null && box.heardUs < rollUs) {
                box.doubted = true;
                roster.rescore(box, nowUs);
            }
        }
        doubting = doubting < roster.size() ? doubting : IDLE;
    }

    private void call(Member box, Cause cause, long nowUs) {
        counters.increment(ShardCounter.BOXES_CALLED);
        box.doubted = true;
        box.calledUs = nowUs;
        roster.rescore(box, nowUs);
        registry.acknowledge(box, Standing.ROLL_CALL, nowUs);
        calls.addLast(new Call(box, nowUs, cause));
    }
}
