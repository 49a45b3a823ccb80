package hearthcast.transport.net;

import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/** Monotonic clocks of Linux that Java lacks. Other systems run servers only for development, and make do with the loops' clock. */
public final class KernelClock {
    private static final int CLOCK_MONOTONIC = 1;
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

    /** A clock that does both, for a limiter that holds leases. Thread-safe. */
    public static LongSupplier unslewedSinceBoot() {
        return unslewedSinceBoot(KernelClock::unslewedUs, KernelClock::sinceBootUs, () -> nowUs(CLOCK_MONOTONIC));
    }

    /** The last two are slewed alike, so they differ by the time suspended. A pause between reading them only makes that too small. */
    static LongSupplier unslewedSinceBoot(LongSupplier unslewedUs, LongSupplier sinceBootUs, LongSupplier awakeUs) {
        AtomicLong suspendedUs = new AtomicLong(Long.MIN_VALUE);
        return () -> suspendedUs.accumulateAndGet(sinceBootUs.getAsLong() - awakeUs.getAsLong(), Math::max)
                + unslewedUs.getAsLong();
    }

    private static long nowUs(int clock) {
        return NativeCalls.IS_LINUX ? NativeCalls.get().nowUs(clock) : Loop.nowUs();
    }
}
