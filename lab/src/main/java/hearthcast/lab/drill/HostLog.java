package hearthcast.lab.drill;

import hearthcast.common.process.Children;
import hearthcast.lab.rig.KernelCounts;
import hearthcast.lab.rig.Logbook;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Logs what the machine, and each kind of process on it, does in each second. */
final class HostLog implements AutoCloseable {
    private static final long SECOND_US = 1_000_000;

    private final Board board;
    private final Children children;
    private final Logbook logbook = Logbook.empty();
    private final KernelCounts kernel = new KernelCounts(Path.of("/proc"), logbook);
    private final Map<Long, Long> usedUs = new HashMap<>();
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().daemon().name("host-log").factory());
    private boolean hasBaseline;

    /** Call once time 0 is known. */
    @SuppressWarnings("FutureReturnValueIgnored") // It runs until the thread is shut down.
    HostLog(Board board, Children children) {
        this.board = board;
        this.children = children;
        thread.scheduleAtFixedRate(
                this::sample, Math.floorMod(-board.nowUs(), SECOND_US), SECOND_US, TimeUnit.MICROSECONDS);
    }

    /** Ends the log. */
    Logbook finish() {
        close();
        return logbook;
    }

    @Override
    public void close() {
        thread.close();
    }

    private void sample() {
        long atUs = board.nowUs() - SECOND_US / 2;
        kernel.logMachine(atUs);
        children.all().forEach(child -> {
            long nowUsedUs = child.cpuTime().toNanos() / 1_000;
            long stepUs = nowUsedUs - usedUs.getOrDefault(child.pid(), hasBaseline ? 0 : nowUsedUs);
            usedUs.merge(child.pid(), nowUsedUs, Math::max);
            logbook.count("process_" + child.name().split("-", 2)[0] + "_us", atUs, Math.max(0, stepUs));
        });
        hasBaseline = true;
    }
}
