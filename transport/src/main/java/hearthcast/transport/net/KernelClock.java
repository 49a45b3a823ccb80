package hearthcast.transport.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Monotonic clocks of Linux that Java lacks. Other systems run servers only for development, and make do with the loops' clock. */
public final class KernelClock {
    private static final int CLOCK_MONOTONIC_RAW = 4;
    private static final int CLOCK_BOOTTIME = 7;
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    /** Linked on first use. */
    private static final class Linux {
        static final MethodHandle CLOCK_GETTIME = Libc.link(
                "clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));
    }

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
        if (!IS_LINUX) {
            return Loop.nowUs();
        }
        long[] timespec = new long[2];
        if (read(clock, timespec) != 0) {
            throw new IllegalStateException("this kernel has no clock " + clock);
        }
        return timespec[0] * 1_000_000 + timespec[1] / 1_000;
    }

    private static int read(int clock, long[] timespec) {
        try {
            return (int) Linux.CLOCK_GETTIME.invokeExact(clock, MemorySegment.ofArray(timespec));
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
