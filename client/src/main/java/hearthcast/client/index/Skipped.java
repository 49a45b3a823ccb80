package hearthcast.client.index;

import java.time.Instant;
import java.time.OffsetDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.DateTimeParseException;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** What the segments at the start of a playlist, which players do not get, say of the first that they do. */
public final class Skipped {
    private static final String DATE = "EXT-X-PROGRAM-DATE-TIME";

    /** ffmpeg writes the offset without a colon. */
    private static final DateTimeFormatter WRITTEN = new DateTimeFormatterBuilder()
            .append(DateTimeFormatter.ISO_LOCAL_DATE_TIME)
            .appendPattern("[XXX][XX]")
            .toFormatter(Locale.ROOT);

    private @Nullable String date;
    private long sinceDateMs;

    public void add(List<PlaylistLine> tags, int durationMs) {
        for (PlaylistLine tag : tags) {
            if (tag.tag().equals(DATE)) {
                date = tag.value();
                sinceDateMs = 0;
            }
        }
        sinceDateMs += durationMs;
    }

    public Skipped copy() {
        Skipped copy = new Skipped();
        copy.date = date;
        copy.sinceDateMs = sinceDateMs;
        return copy;
    }

    /** Gives the next segment's tags a date, if only an earlier one had it. */
    public void date(List<PlaylistLine> tags) {
        Instant next = tags.stream().noneMatch(tag -> tag.tag().equals(DATE)) ? nextDate() : null;
        if (next != null) {
            tags.addFirst(new PlaylistLine(0, "#" + DATE + ":" + next));
        }
    }

    /** When the next segment starts, by the last date among these. */
    public @Nullable Instant nextDate() {
        try {
            return date == null
                    ? null
                    : OffsetDateTime.parse(date, WRITTEN).toInstant().plusMillis(sinceDateMs);
        } catch (DateTimeParseException _) {
            return null; // Then players could not have read it either.
        }
    }
}
