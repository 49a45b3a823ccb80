package hearthcast.lab.sim.net;

import org.jspecify.annotations.Nullable;

/**
 * One end's count of a transfer's bytes, as a fluid. The position is worked out only when someone looks or the rate
 * changes, and at most one alarm is kept, for the goal.
 */
abstract class FluidFlow<F extends FluidFlow<F>> implements Runnable {
    private static final long NO_ALARM = Long.MAX_VALUE;
    private static final double LONGEST_WAIT_US = 10e6;

    /** Absorbs rounding, so that a flow is at its goal when its alarm rings. */
    private static final double SLACK_BYTES = 1e-3;

    final Lane lane;

    /** The next flow on the same link. */
    @Nullable
    F next;

    private double position;
    private long positionAtUs;
    private double ratePerUs;
    private long goal;
    private long alarmUs = NO_ALARM;

    FluidFlow(Lane lane) {
        this.lane = lane;
    }

    /** Returns the list that starts at {@code first}, less one flow. */
    static <F extends FluidFlow<F>> @Nullable F without(@Nullable F first, F gone) {
        if (first == null || first.equals(gone)) {
            return first == null ? null : gone.next;
        }
        first.next = without(first.next, gone);
        return first;
    }

    /** The alarm rang with the flow at its goal. */
    abstract void onGoal();

    final long position() {
        return Math.min(goal, (long) (exactPosition() + SLACK_BYTES));
    }

    final long bytesToGoal() {
        return goal - position();
    }

    final double ratePerUs() {
        return ratePerUs;
    }

    final void setGoal(long bytes) {
        goal = Math.max(bytes, position());
    }

    final void setRate(double perUs) {
        position = exactPosition();
        positionAtUs = lane.nowUs();
        ratePerUs = perUs;
    }

    /** Sets the alarm for when the goal is reached at the present rate, unless an earlier one is set. */
    final void arm() {
        if (ratePerUs > 0) {
            double waitUs = ((double) goal - exactPosition()) / ratePerUs;
            long dueUs = lane.nowUs() + (long) Math.ceil(Math.clamp(waitUs, 0, LONGEST_WAIT_US));
            if (dueUs < alarmUs) {
                alarmUs = dueUs;
                lane.at(dueUs, this);
            }
        }
    }

    /** The alarm. If the flow has slowed since it was set, it is set again. */
    @Override
    public final void run() {
        if (alarmUs == lane.nowUs()) {
            alarmUs = NO_ALARM;
            if (bytesToGoal() == 0) {
                onGoal();
            } else {
                arm();
            }
        }
    }

    private double exactPosition() {
        return position + ratePerUs * (double) (lane.nowUs() - positionAtUs);
    }
}
