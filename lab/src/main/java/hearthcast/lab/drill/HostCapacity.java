package hearthcast.lab.drill;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** What a host has to offer. */
record HostCapacity(int cores, long memoryBytes) {
    /** What hosts assume of each other when they must agree without talking. */
    static final HostCapacity NOMINAL = new HostCapacity(2, 8L << 30);

    static HostCapacity local() {
        return new HostCapacity(Runtime.getRuntime().availableProcessors(), system().getTotalMemorySize());
    }

    static OperatingSystemMXBean system() {
        return ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    }
}
