package hearthcast.suite;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntToDoubleFunction;

/** How idle each core has been between two readings. */
final class IdleMeter {
    private record Ticks(long idle, long all) {}

    private Map<Integer, Ticks> last = Map.of();

    /** Time at a lowered priority counts as idle. Only Linux tells the cores apart. */
    IntToDoubleFunction read() throws IOException {
        if (!Launches.canPin()) {
            double load = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class)
                    .getCpuLoad();
            return _ -> 1 - load;
        }
        Map<Integer, Ticks> now = new HashMap<>();
        Map<Integer, Double> shares = new HashMap<>();
        for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
            if (line.matches("cpu\\d.*")) {
                // The core, and then user, nice, system, idle, iowait, irq, softirq and steal, as in proc_stat(5).
                long[] fields = Arrays.stream(line.substring(3).split(" ", -1), 0, 9)
                        .mapToLong(Long::parseLong)
                        .toArray();
                int core = (int) fields[0];
                Ticks ticks = new Ticks(
                        fields[2] + fields[4] + fields[5],
                        Arrays.stream(fields, 1, 9).sum());
                Ticks before = last.getOrDefault(core, ticks);
                now.put(core, ticks);
                shares.put(core, (ticks.idle() - before.idle()) / (double) Math.max(1, ticks.all() - before.all()));
            }
        }
        last = now;
        return core -> shares.getOrDefault(core, 0.0);
    }
}
