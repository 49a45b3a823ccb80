package hearthcast.client.viewing;

import hearthcast.common.process.Bundled;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongSupplier;

/** The last few seconds of a home's viewing by title, and its last few minutes. Thread-safe. */
public final class RecentViewing {
    /** A small fleet's homes could report every second. The answers count under the cap. */
    static final long LEAST_INTERVAL_MS = 2_500;

    private static final String RELEASE =
            Bundled.text("/hearthcast/version.txt").strip();
    private static final long MINUTE_MS = 60_000;
    private static final int MOST_EVENTS = 4_096;

    private record Event(long atMs, int title, ViewTally tally, long amount) {}

    private final LongSupplier clockMs;
    private final Deque<Event> events = new ArrayDeque<>();
    private final NavigableMap<Long, Stint> byMinute = new TreeMap<>();
    private final Arrivals arrivals;
    private long sampledMs;
    private boolean hasNews;

    public RecentViewing(LongSupplier clockMs) {
        this.clockMs = clockMs;
        arrivals = new Arrivals(clockMs);
        sampledMs = clockMs.getAsLong();
    }

    public Arrivals arrivals() {
        return arrivals;
    }

    public synchronized void add(int title, ViewTally tally, long amount) {
        if (amount > 0) {
            long nowMs = clockMs.getAsLong();
            forgetOld(nowMs);
            events.addLast(new Event(nowMs, title, tally, amount));
            byMinute.put(minuteAt(nowMs), minute(minuteAt(nowMs)).plus(title, tally, amount));
            hasNews = true;
        }
    }

    /** Empty if it is too soon, or nothing has been watched since the last. Call it at times that do not depend on the viewing. */
    public synchronized Optional<ViewSample> take() {
        long nowMs = clockMs.getAsLong();
        long intervalMs = nowMs - sampledMs;
        if (intervalMs < LEAST_INTERVAL_MS) {
            return Optional.empty();
        }
        sampledMs = nowMs;
        if (!hasNews) {
            return Optional.empty();
        }
        hasNews = false;
        forgetOld(nowMs);
        Map<Integer, Stint> titles = new LinkedHashMap<>();
        for (Event event = events.pollLast(); event != null; event = events.pollLast()) {
            Stint before = titles.getOrDefault(event.title, Stint.ofTitle(event.title));
            titles.put(event.title, before.plus(event.title, event.tally, event.amount));
        }
        List<Stint> minutes = new ArrayList<>();
        for (long at = minuteAt(nowMs); byMinute.floorKey(at) != null; at--) {
            minutes.add(minute(at));
        }
        return Optional.of(new ViewSample(RELEASE, intervalMs, List.copyOf(titles.values()), minutes));
    }

    private Stint minute(long at) {
        return byMinute.getOrDefault(at, Stint.ofTitle(0));
    }

    private static long minuteAt(long nowMs) {
        return Math.floorDiv(nowMs, MINUTE_MS);
    }

    private void forgetOld(long nowMs) {
        while (!events.isEmpty()
                && (events.size() >= MOST_EVENTS || nowMs - events.getFirst().atMs >= ViewSample.SPAN_MS)) {
            events.removeFirst();
        }
        byMinute.headMap(minuteAt(nowMs) - ViewSample.MINUTES, true).clear();
    }
}
