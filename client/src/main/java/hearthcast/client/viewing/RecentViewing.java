package hearthcast.client.viewing;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The last few seconds of a home's viewing. A home of a large fleet reports only every five minutes, so all that has happened
 * since would be stale. It gives a sample of the present instead, and says how long a time that stands for. Thread-safe.
 */
public final class RecentViewing {
    /** With a scheduler's window, a change shows in full within 30 s. */
    public static final long SPAN_MS = 10_000;

    public static final long LONGEST_INTERVAL_MS = 330_000;

    /** More than a household plays at once. */
    public static final int MOST_TITLES = 6;

    private static final int MOST_EVENTS = 4096;

    /**
     * What happened in the last {@link #SPAN_MS} of an interval, or in all of a shorter one.
     *
     * @param intervalMs since the sample before
     * @param titles by a title's id and a {@linkplain ViewTally#label tally's label}, so that a later release can add some
     */
    public record Sample(long intervalMs, Map<Integer, Map<String, Long>> titles) {}

    private record Event(long atMs, int title, ViewTally tally, long amount) {}

    private final LongSupplier clockMs;
    private final Deque<Event> events = new ArrayDeque<>();
    private volatile Supplier<List<Integer>> watched = List::of;
    private long sampledMs;

    public RecentViewing(LongSupplier clockMs) {
        this.clockMs = clockMs;
        sampledMs = clockMs.getAsLong();
    }

    /** Has each sample ask which titles are being watched, once for each player. */
    public void countViewers(Supplier<List<Integer>> titles) {
        watched = titles;
    }

    public synchronized void add(int title, ViewTally tally, long amount) {
        if (amount > 0) {
            long nowMs = clockMs.getAsLong();
            forgetOld(nowMs);
            events.addLast(new Event(nowMs, title, tally, amount));
        }
    }

    /** If not, the next sample's interval begins now. */
    public boolean hasNews() {
        boolean isWatched = !watched.get().isEmpty();
        synchronized (this) {
            boolean hasNews = isWatched || !events.isEmpty();
            sampledMs = hasNews ? sampledMs : clockMs.getAsLong();
            return hasNews;
        }
    }

    /** Take samples at times that do not depend on the viewing, or they are biased. */
    public Sample take() {
        List<Integer> players = watched.get();
        synchronized (this) {
            long nowMs = clockMs.getAsLong();
            long intervalMs = Math.min(LONGEST_INTERVAL_MS, nowMs - sampledMs);
            sampledMs = nowMs;
            players.forEach(title -> add(title, ViewTally.WATCHED_SECONDS, Math.min(SPAN_MS, intervalMs)));
            forgetOld(nowMs);
            Map<Integer, Map<String, Long>> titles = new HashMap<>();
            for (Event event : events.reversed()) {
                if (titles.size() < MOST_TITLES || titles.containsKey(event.title)) {
                    titles.computeIfAbsent(event.title, _ -> new HashMap<>())
                            .merge(event.tally.label(), event.amount, Long::sum);
                }
            }
            events.clear();
            return new Sample(intervalMs, titles);
        }
    }

    private void forgetOld(long nowMs) {
        while (!events.isEmpty() && (events.size() >= MOST_EVENTS || nowMs - events.getFirst().atMs >= SPAN_MS)) {
            events.removeFirst();
        }
    }
}
