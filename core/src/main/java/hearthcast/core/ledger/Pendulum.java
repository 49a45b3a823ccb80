package hearthcast.core.ledger;

/**
 * Decides when a replica may move its group's clock, by which the ledger forgets {@link RestingStarts}. The clock is a count of
 * ticks in the log. A replica proposes the next only once it has itself seen the last stand for a whole minute of its monotonic time,
 * and a tick that is not the next does nothing. So no calendar, pause, outage or change of leader makes the clock gain; they only slow it.
 *
 * <p>The first tick ends the rules of 0.6.0, whose replicas cannot read it. One thread owns an instance.
 */
public final class Pendulum {
    /** Short beside the time that a replica stays up, and long enough to cost the log nothing. */
    public static final long TICK_US = 60_000_000;

    private int seen;
    private long seenAtUs;

    /** Call often, in any role, with the clock as this replica has applied it and then the time. */
    public boolean isDue(int ticks, long nowUs) {
        if (ticks != seen) {
            seen = ticks;
            seenAtUs = nowUs;
        }
        return ticks == 0 || nowUs - seenAtUs >= TICK_US;
    }
}
