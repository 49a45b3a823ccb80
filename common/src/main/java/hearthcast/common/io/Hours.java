package hearthcast.common.io;

import hearthcast.BadInput;
import java.time.LocalTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeParseException;
import java.util.Locale;

/** A part of each day. It may span midnight; equal ends mean all day. */
public record Hours(LocalTime from, LocalTime until) {
    public static final Hours ALWAYS = new Hours(LocalTime.MIDNIGHT, LocalTime.MIDNIGHT);

    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern("H:mm", Locale.ROOT);

    /** Reads {@code 22:00-07:00}. */
    public static Hours parse(String text) {
        String problem = "hours must look like 22:00-07:00, not '" + text + "'";
        String[] ends = text.split("-", -1);
        if (ends.length != 2) {
            throw new BadInput(problem);
        }
        try {
            return new Hours(LocalTime.parse(ends[0].strip(), TIME), LocalTime.parse(ends[1].strip(), TIME));
        } catch (DateTimeParseException e) {
            throw new BadInput(problem, e);
        }
    }

    public boolean contains(LocalTime time) {
        boolean started = !time.isBefore(from);
        boolean ended = !time.isBefore(until);
        return from.isBefore(until) ? started && !ended : started || !ended;
    }
}
