package hearthcast.core.pool;

import hearthcast.protocol.Env;
import hearthcast.protocol.Times;

/**
 * The viewer's timer, and how late it has been ringing. On a host that is short of CPU, bytes and answers wait unread
 * for about as long, which is no fault of their senders, and a request needs that much longer to end.
 */
public final class Alarm {
    /** Less than this is ordinary jitter. More than the most was a pause, which says little about the next wake. */
    private static final long LEAST_LATE_US = 10_000;

    private static final long MOST_LATE_US = 600_000;
    private static final double HALF_LIFE_US = 8_000_000;
    private static final long NEVER = Long.MAX_VALUE;

    final Strain strain;

    private final Env env;
    private long dueUs = NEVER;
    private long peakUs;
    private long peakAtUs;

    public Alarm(Env env) {
        this.env = env;
        strain = new Strain(env.random());
    }

    public void wakeAt(long atUs) {
        dueUs = Math.min(dueUs, Math.max(atUs, env.nowUs()));
        env.wakeAt(atUs);
    }

    /** Whether the processor is overloaded, so that each wake is dear. */
    public boolean isStrained() {
        return strain.isOn();
    }

    public void onWake() {
        long now = env.nowUs();
        if (dueUs <= now) {
            strain.onWake(now - dueUs, now);
        }
        peakUs = lateUs(now);
        peakAtUs = now;
        dueUs = NEVER;
        if (strain.probeUs() != Times.NEVER) {
            wakeAt(strain.probeUs());
        }
    }

    /** The worst lateness of the last seconds, counting a wake that is overdue right now. */
    public long lateUs(long nowUs) {
        long overdueUs = dueUs <= nowUs - LEAST_LATE_US ? Math.min(nowUs - dueUs, MOST_LATE_US) : 0;
        return peakUs < LEAST_LATE_US
                ? overdueUs
                : Math.max(overdueUs, (long)
                        ((double) peakUs * StrictMath.pow(2, (double) (peakAtUs - nowUs) / HALF_LIFE_US)));
    }
}
