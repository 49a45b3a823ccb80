package hearthcast.client.viewing;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import java.util.List;

/**
 * What a home tells of its viewing. One of a large fleet reports only every five minutes, so all that has happened since would be
 * stale. It gives a sample of the present instead, and says how long a time that stands for.
 *
 * @param intervalMs since the sample before
 * @param titles the last {@link #SPAN_MS} of that interval, or all of a shorter one
 * @param minutes the present one first. They are for explaining this home, and are in no figure.
 */
public record ViewSample(
        String release,
        long intervalMs,
        @JsonSetter(contentNulls = Nulls.SKIP) List<Stint> titles,
        @JsonSetter(contentNulls = Nulls.SKIP) List<Stint> minutes) {
    /** Two or three segments. */
    public static final long SPAN_MS = 10_000;

    /** The longest wait between polls, and a slow one's own time. */
    public static final long LONGEST_INTERVAL_MS = 330_000;

    public static final int MOST_TITLES = 4;
    public static final int MINUTES = 6;

    public ViewSample {
        intervalMs = Math.max(0, Math.min(LONGEST_INTERVAL_MS, intervalMs));
        titles = List.copyOf(titles.subList(0, Math.min(MOST_TITLES, titles.size())));
        minutes = List.copyOf(minutes.subList(0, Math.min(MINUTES, minutes.size())));
    }

    public ViewSample withoutMinutes() {
        return new ViewSample(release, intervalMs, titles, List.of());
    }
}
