package hearthcast.lab.world;

import hearthcast.lab.record.FaultEffect;
import java.util.List;

/**
 * What happens to one box from {@link World#EARLIEST_US} on. Spans include their start and not their end, and all end by
 * the scenario's duration. A host asks for the state again at each {@link #nextChangeUs}.
 *
 * @param absences its ordinary times offline
 * @param hits what events do to it
 * @param busy when the household's own uploads run
 */
public record BoxLife(List<Span> absences, List<Hit> hits, List<Span> busy) {
    /** What the household's own uploads leave of the real uplink. */
    private static final double LEFT_WHEN_BUSY = 0.1;

    public enum State {
        /** Silent. The box has lost its memory and keeps its disk. */
        OFFLINE,
        /** Frozen with its memory, if it had started. */
        PAUSED,
        RUNNING
    }

    public record Span(long fromUs, long untilUs) {
        boolean covers(long atUs) {
            return fromUs <= atUs && atUs < untilUs;
        }

        private long nextEdgeUs(long afterUs) {
            return fromUs > afterUs ? fromUs : untilUs > afterUs ? untilUs : Long.MAX_VALUE;
        }
    }

    /**
     * One row of the record's {@code faults}.
     *
     * @param event the event's place in the file
     * @param state {@link State#RUNNING} for a slowdown
     */
    public record Hit(int event, Span span, State state, double uplinkShare) {
        public FaultEffect effect() {
            return state == State.PAUSED ? FaultEffect.FROZEN : FaultEffect.OTHER;
        }
    }

    public State stateAt(long atUs) {
        for (Span absence : absences) {
            if (absence.covers(atUs)) {
                return State.OFFLINE;
            }
        }
        State state = State.RUNNING;
        for (Hit hit : hits) {
            if (hit.span.covers(atUs) && hit.state.compareTo(state) < 0) {
                state = hit.state;
            }
        }
        return state;
    }

    /** What slowdowns and the household multiply the real uplink by. */
    public double uplinkShareAt(long atUs) {
        double share = 1;
        for (Span burst : busy) {
            share *= burst.covers(atUs) ? LEFT_WHEN_BUSY : 1;
        }
        for (Hit hit : hits) {
            share *= hit.span.covers(atUs) ? hit.uplinkShare : 1;
        }
        return share;
    }

    /** The first instant after this one at which state or uplink may change, or {@link Long#MAX_VALUE}. */
    public long nextChangeUs(long afterUs) {
        long next = Long.MAX_VALUE;
        for (Span absence : absences) {
            next = Math.min(next, absence.nextEdgeUs(afterUs));
        }
        for (Hit hit : hits) {
            next = Math.min(next, hit.span.nextEdgeUs(afterUs));
        }
        for (Span burst : busy) {
            next = Math.min(next, burst.nextEdgeUs(afterUs));
        }
        return next;
    }
}
