package hearthcast.transport.net;

/** Monotonic clocks of Linux that Java lacks. Other systems run servers only for development, and make do with the loops' clock. */
public final class KernelClock {
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final int CLOCK_BOOTTIME = 7;

    private KernelClock() {}

    /** Goes on while the machine is suspended. */
    public static long sinceBootUs() {
        return nowUs(CLOCK_BOOTTIME);
    }

    /** Keeps its rate while a time daemon mends an offset. chrony may then run all other clocks 8% fast. */
    public static long unslewedUs() {
        return nowUs(CLOCK_MONOTONIC_RAW);
    }

    private static long nowUs(int clock) {
        return NativeCalls.IS_LINUX ? NativeCalls.get().nowUs(clock) : Loop.nowUs();
    }
}
