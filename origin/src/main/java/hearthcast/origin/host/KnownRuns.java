package hearthcast.origin.host;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The runs of origins that one edition's publisher has met since its last upload was taken. They tell it, when every origin has
 * restarted, whether a disk can have forgotten a claim. Origins are given by index, and their runs as in {@link CleanStop}. Thread-safe.
 *
 * <p>A claim needs an index since the last of the circle started, and an upload is taken only by a run that it names. So
 * the first claim after this publisher's reached some run that it has met. If each of those has been followed only through clean
 * stops, that claim is on a disk. A clean stop alone would prove nothing, since a copy of a disk can show one too.
 */
public final class KnownRuns {
    public enum Verdict {
        UNBROKEN,
        /** So far it is, but some have yet to answer. */
        OPEN,
        BROKEN
    }

    private final Map<Integer, List<Long>> known = new HashMap<>();

    /** As bits, those that it knew when an upload was last taken, and those that have since come back on another history. */
    private long witnesses;

    private long broken;

    /** Tells whether any is new to it. */
    public synchronized boolean meet(Map<Integer, List<Long>> runs) {
        Map<Integer, List<Long>> before = Map.copyOf(known);
        runs.forEach((origin, now) -> {
            List<Long> then = known.get(origin);
            // A probe's answer may be older than what it has heard otherwise.
            if (then == null || !follows(then, now)) {
                broken |= then == null || follows(now, then) ? 0 : 1L << origin;
                known.put(origin, now);
            }
        });
        return !known.equals(before);
    }

    /** For an upload's query. */
    public synchronized String names() {
        return known.values().stream()
                .flatMap(runs -> runs.stream().limit(1))
                .map(Long::toHexString)
                .collect(Collectors.joining(","));
    }

    /** It had not been overtaken by then, so nothing earlier matters. */
    public synchronized void onTaken(Set<Integer> inReach) {
        known.keySet().retainAll(inReach);
        witnesses = bits(known.keySet());
        broken = 0;
    }

    /** {@code answering} are those that it has just met, and that know of no later term. */
    public synchronized Verdict judge(long circle, Set<Integer> answering) {
        if ((broken & circle) != 0 || (witnesses & circle & bits(answering)) == 0) {
            return Verdict.BROKEN;
        }
        return (bits(known.keySet()) & circle & ~bits(answering)) == 0 ? Verdict.UNBROKEN : Verdict.OPEN;
    }

    private static boolean follows(List<Long> later, List<Long> earlier) {
        return !earlier.isEmpty() && later.contains(earlier.getFirst());
    }

    private static long bits(Set<Integer> origins) {
        return origins.stream().mapToLong(origin -> 1L << origin).sum();
    }
}
