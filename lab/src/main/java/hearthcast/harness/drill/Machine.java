package hearthcast.harness.drill;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** What a host has to offer. */
record Machine(int cores, long memoryBytes) {
    /** What hosts assume of each other when they must agree without talking. */
    static final Machine NOMINAL = new Machine(2, 8L << 30);

    static Machine local() {
        return new Machine(Runtime.getRuntime().availableProcessors(), system().getTotalMemorySize());
    }

    static OperatingSystemMXBean system() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    }
}
