package hearthcast.server.control;

import java.io.IOException;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Has the leader keep new titles' ids below a {@link Skips.Ceiling}, while control has one. Thread-safe. */
final class TitlePace {
    static final String HELD_BACK =
            "new titles have to wait, since control was restored with no server to tell it which ids"
                    + " are in use; `hearthcast control backup` ends that, and then never restore the older file again";

    /** A shorter wait is no fault. */
    private static final long NOTICED_MS = 1_000;

    private static final long REPORTED_MS = 60_000;

    private final LongSupplier calendarMs;

    /** Counts the ids of commands that are still on their way through the log. */
    private int promised;

    private long reportedUntilMs;

    TitlePace(LongSupplier calendarMs) {
        this.calendarMs = calendarMs;
    }

    /** Lets one more id be given out, or fails as a call does that is worth repeating. */
    synchronized void admit(Skips.Ceiling ceiling, int nextId) throws IOException {
        long nowMs = calendarMs.getAsLong();
        int id = Math.max(promised, nextId);
        if (id >= ceiling.at(nowMs + NOTICED_MS)) {
            reportedUntilMs = nowMs + REPORTED_MS;
        }
        if (id >= ceiling.at(nowMs)) {
            throw new IOException(HELD_BACK);
        }
        promised = id + 1;
    }

    synchronized @Nullable String problem() {
        return calendarMs.getAsLong() < reportedUntilMs ? HELD_BACK : null;
    }
}
