package hearthcast.lab.rig;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Puts Linux's running totals into a logbook, as steps. Their layout is in proc(5). Other systems log nothing. */
public final class KernelCounts {
    /** The first line of {@code stat} counts hundredths of a second, in this order. */
    private static final List<String> CPU_STATES =
            List.of("user", "user", "system", "idle", "disk", "network", "network", "steal");

    private static final long TICK_US = 10_000;

    private final Path proc;
    private final Logbook logbook;
    private Map<String, Long> last = Map.of();

    public KernelCounts(Path proc, Logbook logbook) {
        this.proc = proc;
        this.logbook = logbook;
    }

    /** What the whole machine has done since the last call. */
    public void logMachine(long atUs) {
        Map<String, Long> totals = new HashMap<>();
        for (String line : lines("stat", 0, 1)) {
            long[] ticks = numbers(line.substring("cpu".length()));
            for (int state = 0; state < CPU_STATES.size(); state++) {
                totals.merge("cpu_" + CPU_STATES.get(state) + "_us", ticks[state] * TICK_US, Long::sum);
            }
        }
        for (String line : lines("net/dev", 2, Integer.MAX_VALUE)) {
            String[] named = line.split(":", 2);
            long[] counts = numbers(named[1]);
            totals.put("sent_bytes_" + named[0].strip(), counts[8]);
            totals.put("sent_packets_" + named[0].strip(), counts[9]);
        }
        List<String> udp = lines("net/snmp", 0, Integer.MAX_VALUE).stream()
                .filter(line -> line.startsWith("Udp:"))
                .toList();
        if (!udp.isEmpty()) {
            int column = List.of(udp.getFirst().split(" ")).indexOf("RcvbufErrors");
            totals.put("datagrams_dropped", numbers(udp.getLast().substring("Udp:".length()))[column - 1]);
        }
        log(totals, atUs);
    }

    /** For how long the calling thread has run since the last call, and has waited for a processor. */
    public void logLane(long atUs) {
        for (String line : lines("thread-self/schedstat", 0, 1)) {
            long[] ns = numbers(line);
            log(Map.of("lane_running_us", ns[0] / 1_000, "lane_queued_us", ns[1] / 1_000), atUs);
        }
    }

    private void log(Map<String, Long> totals, long atUs) {
        totals.forEach((name, total) -> logbook.count(name, atUs, total - last.getOrDefault(name, total)));
        last = totals;
    }

    private List<String> lines(String file, int skipped, int most) {
        try {
            return Files.readAllLines(proc.resolve(file)).stream()
                    .skip(skipped)
                    .limit(most)
                    .toList();
        } catch (IOException notLinux) {
            return List.of();
        }
    }

    private static long[] numbers(String line) {
        return Arrays.stream(line.strip().split(" +"))
                .mapToLong(Long::parseLong)
                .toArray();
    }
}
