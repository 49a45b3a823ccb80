package hearthcast.client.directory;

import hearthcast.BadInput;
import hearthcast.common.io.Hours;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZoneId;

/** The part of each day in which origins may fill caches. */
public record FillHours(Hours hours, ZoneId zone) {
    /** Reads {@code 01:00-06:00 Europe/Berlin}. Without a zone it is in UTC, since servers' own may differ. */
    public static FillHours parse(String text) {
        String[] words = text.strip().split("(?<=[0-9]) +(?=[A-Za-z])", 2);
        Hours hours = Hours.parse(words[0]);
        if (hours.from().equals(hours.until())) {
            throw new BadInput(
                    "the hours start as they end; for all day give `--fill-hours any`, and for never `--fill-mbps 0`");
        }
        try {
            return new FillHours(hours, ZoneId.of(words.length == 1 ? "UTC" : words[1]));
        } catch (DateTimeException e) {
            throw new BadInput("there is no time zone '" + words[1] + "'; give one such as Europe/Berlin or UTC+2", e);
        }
    }

    public boolean contains(long wallMs) {
        return hours.contains(Instant.ofEpochMilli(wallMs).atZone(zone).toLocalTime());
    }

    public Duration length() {
        Duration between = Duration.between(hours.from(), hours.until());
        return between.isNegative() ? between.plusDays(1) : between;
    }

    /** As {@link #parse} reads it. */
    public String text() {
        return hours.from() + "-" + hours.until() + " " + zone;
    }
}
