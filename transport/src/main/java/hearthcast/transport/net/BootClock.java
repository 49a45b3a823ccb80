package hearthcast.transport.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * A monotonic clock that goes on while the machine is suspended. On Linux, {@link System#nanoTime} is CLOCK_MONOTONIC,
 * which does not. Other systems run servers only for development, and make do with that.
 */
public final class BootClock {
    private static final int CLOCK_BOOTTIME = 7;
    private static final boolean IS_LINUX = System.getProperty("os.name").equals("Linux");

    /** Linked on first use. */
    private static final class Linux {
        static final MethodHandle CLOCK_GETTIME = Libc.link(
                "clock_gettime", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS), Linker.Option.critical(true));
    }

    private BootClock() {}

    public static long nowUs() {
        if (!IS_LINUX) {
            return Loop.nowUs();
        }
        long[] timespec = new long[2];
        if (read(timespec) != 0) {
            throw new IllegalStateException("this kernel has no CLOCK_BOOTTIME");
        }
        return timespec[0] * 1_000_000 + timespec[1] / 1_000;
    }

    private static int read(long[] timespec) {
        try {
            return (int) Linux.CLOCK_GETTIME.invokeExact(CLOCK_BOOTTIME, MemorySegment.ofArray(timespec));
        } catch (Throwable e) {
            throw new IllegalStateException(e);
        }
    }
}
