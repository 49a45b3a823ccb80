package hearthcast.lab.world;

import hearthcast.lab.scenario.Scenario;

/** How many datagrams one server can read and send. They take turns, and those that would wait too long are dropped. */
public final class DatagramBudget {
    /** What {@link #waitUs} gives for a datagram that is dropped. */
    public static final long DROPPED = -1;

    private static final long LONGEST_WAIT_US = 100_000;

    private final double turnUs;
    private final long longestWaitUs;
    private double freeUs;

    public DatagramBudget(Scenario.Area area) {
        this(area.schedulerDatagramsPerS());
    }

    public DatagramBudget(double perS) {
        this(perS, LONGEST_WAIT_US);
    }

    public DatagramBudget(double perS, long longestWaitUs) {
        turnUs = 1e6 / perS;
        this.longestWaitUs = longestWaitUs;
    }

    /** Books a turn, and returns how long the datagram waits for it. There is no limit before time 0. */
    public long waitUs(long nowUs) {
        return waitUs(1, nowUs);
    }

    /** The same for several that pass or are dropped together. */
    public long waitUs(int packets, long nowUs) {
        if (nowUs < 0) {
            return 0;
        }
        double startUs = Math.max(freeUs, (double) nowUs);
        if (startUs - (double) nowUs > longestWaitUs) {
            return DROPPED;
        }
        freeUs = startUs + packets * turnUs;
        return (long) startUs - nowUs;
    }
}
