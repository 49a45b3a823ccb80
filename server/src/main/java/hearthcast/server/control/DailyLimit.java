package hearthcast.server.control;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Lets each of many callers do something so many times at once, and then that often in a day. Thread-safe. */
final class DailyLimit {
    private static final double DAY_NS = 86_400e9;

    /** About 10 MB. The caller that has been silent longest is forgotten first. */
    private static final int MOST_CALLERS = 65_536;

    private record Used(double times, long atNs) {}

    private final int most;
    private final LongSupplier nowNs;
    private final SequencedMap<String, Used> callers = new LinkedHashMap<>();

    DailyLimit(int most, LongSupplier nowNs) {
        this.most = most;
        this.nowNs = nowNs;
    }

    synchronized boolean take(String caller) {
        double times = timesNow(callers.get(caller));
        boolean allowed = times + 1 <= most;
        callers.putLast(caller, new Used(allowed ? times + 1 : times, nowNs.getAsLong()));
        if (callers.size() > MOST_CALLERS) {
            callers.pollFirstEntry();
        }
        return allowed;
    }

    /** For a turn that came to nothing. */
    synchronized void giveBack(String caller) {
        callers.computeIfPresent(caller, (_, used) -> new Used(used.times - 1, used.atNs));
    }

    private double timesNow(@Nullable Used used) {
        return used == null ? 0 : Math.max(0, used.times - most * (double) (nowNs.getAsLong() - used.atNs) / DAY_NS);
    }
}
