package hearthcast.server.health;

import hearthcast.client.cluster.Server;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The origins that are kept from their shares of the cap, since homes cannot fetch from them. Only real requests can show
 * that one is well again, so each hold ends, and lasts longer after a relapse. One thread owns it.
 */
final class Holds {
    /** Each trial leaves a share idle for about 25 s, which is 4% of this. */
    static final long LONGEST_MS = 600_000;

    private static final long AFTER_RELAPSE_MS = 60_000;

    /** @param start of the origin's process */
    private record Hold(double start, long sinceMs, long leastMs, boolean isOn) {}

    private final Map<Server, Hold> holds = new HashMap<>();

    Set<Server> held() {
        return holds.keySet().stream().filter(this::isHeld).collect(Collectors.toSet());
    }

    boolean isHeld(Server origin) {
        Hold hold = holds.get(origin);
        return hold != null && hold.isOn;
    }

    void begin(Server origin, double start, long nowMs) {
        Hold last = holds.get(origin);
        boolean isRelapse = last != null && last.start == start && nowMs - last.sinceMs < LONGEST_MS;
        long leastMs = last != null && isRelapse ? Math.max(AFTER_RELAPSE_MS, 2 * last.leastMs) : 0;
        holds.put(origin, new Hold(start, nowMs, Math.min(leastMs, LONGEST_MS), true));
    }

    /** A restart may be the cure, so it ends a hold at once. {@code start} is NaN while the origin does not answer. */
    void review(Server origin, double start, boolean isStillBlamed, long nowMs) {
        Hold hold = holds.get(origin);
        if (hold != null
                && (nowMs - hold.sinceMs >= (isStillBlamed ? LONGEST_MS : hold.leastMs)
                        || (start != hold.start && !Double.isNaN(start)))) {
            end(origin, nowMs);
        }
    }

    void end(Server origin, long nowMs) {
        holds.computeIfPresent(
                origin, (_, hold) -> hold.isOn ? new Hold(hold.start, nowMs, hold.leastMs, false) : hold);
    }
}
