package hearthcast.client.directory;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The titles that a server has lately seen played or uploaded, so that control deletes none of those. Thread-safe. */
public final class BusyTitles {
    /** Answers with {@link #recent}. */
    public static final String PATH = "/titles/busy";

    /** An origin answers with the ids of the current live editions whose end it has. */
    public static final String ENDED_PATH = "/titles/ended";

    /** Control asks several times within this. */
    public static final Duration REMEMBERED = Duration.ofMinutes(2);

    private final Map<Integer, Long> touchedNs = new ConcurrentHashMap<>();

    public void touch(int title) {
        touchedNs.put(title, System.nanoTime());
    }

    public List<Integer> recent() {
        touchedNs.values().removeIf(atNs -> System.nanoTime() - atNs > REMEMBERED.toNanos());
        return List.copyOf(touchedNs.keySet());
    }
}
