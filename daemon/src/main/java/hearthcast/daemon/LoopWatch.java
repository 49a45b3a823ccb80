package hearthcast.daemon;

import hearthcast.daemon.admin.AdminServer;
import hearthcast.transport.net.Loop;
import java.util.List;

/** Measures how late a loop's timers run, which is how long a datagram can wait for its turn. */
public final class LoopWatch {
    private static final long EVERY_US = 100_000;
    private static final long WINDOW_US = 30_000_000;
    private static final long STUCK_US = 2_000_000;

    private final Loop loop;
    private volatile long dueUs;
    private volatile long worstUs;
    private volatile long worstBeforeUs;

    private LoopWatch(Loop loop) {
        this.loop = loop;
    }

    /** Adds a health check and a gauge for the loop. */
    public static void report(Loop loop, String name, AdminServer admin) {
        report(List.of(loop), name, admin);
    }

    /** The same for the worst of several. */
    public static void report(List<Loop> loops, String name, AdminServer admin) {
        List<LoopWatch> watches = loops.stream().map(LoopWatch::new).toList();
        watches.forEach(watch -> watch.plan(Loop.nowUs()));
        admin.health(name, () -> watches.stream().anyMatch(LoopWatch::isStuck) ? "its thread is stuck" : null);
        admin.metrics()
                .gauge(
                        "loop_delay_seconds",
                        "The longest that a timer waited for its thread in the last 30 to 60 s.",
                        () -> watches.stream()
                                .mapToDouble(LoopWatch::worstS)
                                .max()
                                .orElse(0),
                        "loop",
                        name);
    }

    private boolean isStuck() {
        return Loop.nowUs() - dueUs > STUCK_US;
    }

    private double worstS() {
        return (double) Math.max(worstUs, worstBeforeUs) / 1e6;
    }

    private void plan(long nowUs) {
        dueUs = nowUs + EVERY_US;
        loop.at(dueUs, this::onTimer);
    }

    private void onTimer() {
        long nowUs = Loop.nowUs();
        boolean newWindow = nowUs / WINDOW_US != (dueUs - EVERY_US) / WINDOW_US;
        long worstSoFarUs = worstUs;
        if (newWindow) {
            worstBeforeUs = worstSoFarUs;
        }
        worstUs = Math.max(newWindow ? 0 : worstSoFarUs, nowUs - dueUs);
        plan(nowUs);
    }
}
