package hearthcast.box.broadcast;

import java.util.EnumSet;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * One thing that happens in a {@link Story}. As text it is {@code kind@AT+MS/how/how/COUNT}, less whatever is 0 or empty.
 *
 * @param ms how long it lasts
 * @param count see {@link Kind#KILL}, {@link Kind#PAUSE} and {@link How#OLD_DISK}
 */
record Incident(Kind kind, int atMs, int ms, Set<How> how, int count) {
    enum Kind {
        /** A publisher starts, under a supervisor that starts it again until its encoder is done. */
        START,
        /** The one that publishes dies, after {@code count} more stores, and is started again {@code ms} later. */
        KILL,
        /** The publisher that started last stands still, from its call to the cluster after {@code count} more. */
        PAUSE,
        /** The main encoder is down, or one of its renditions is. */
        RESTART,
        /** The main encoder's host shuts down: first its publishers, and a segment later the encoder. */
        SHUTDOWN,
        /** A rendition's playlist, and the MPD, are not rewritten. */
        LAG,
        /** They are missing. */
        UNREADABLE,
        /** The encoders have no input, and their playlists have gaps. */
        BLACKOUT,
        /** The ladder lacks a rendition. */
        ABSENT,
        /** Publishers cannot store anything, or anything on one kind of track. */
        STORES,
        /** Publishers reach no origin. */
        CUT,
        /** Publishers do not reach control. */
        CONTROL,
        /** Nobody reaches an origin, or both. */
        OUTAGE,
        /** Both origins lose some files. */
        LOSS,
        UNPUBLISH,
        /** The home's fetches are refused: all, or those on one kind of track. */
        REFUSALS,
        /** The home gets only the lowest rung. */
        SHORTAGE,
        /** The home's gateway restarts. */
        REBOOT,
        /** Somebody in the home opens nine other titles. */
        BROWSE,
        /** A player in the home tunes in. */
        JOIN
    }

    enum How {
        // A publisher's.
        STANDBY,
        SPARE,
        /** Only publishers that start meanwhile are affected. */
        NEWCOMERS,
        // How an encoder returns, if not from its first number.
        /** With the numbers that it would have reached. */
        CLOCKED,
        /** With a fresh playlist at its next number. */
        RESUMING,
        APPENDING,
        /** It writes an end as it stops. */
        ENDING,
        // Renditions.
        V0,
        V1,
        V2,
        AU,
        SU,
        // Which origin, if not both, and how it returns, if it was not merely cut off.
        FIRST,
        SECOND,
        CRASHED,
        /** With its disk as it was 20 s before it went, and {@code count} seconds more. */
        OLD_DISK,
        /** A publisher may return so too, without its spool. */
        NO_DISK,
        // Kinds of track.
        INDEXES,
        ASSETS,
        MEDIA,
        PURGE,
        // A player's, if it is no television that follows every rendition of the playlist.
        PAGE,
        FFMPEG,
        MPD,
        /** It plays the automatic stream. */
        AUTO,
        /** It comes back after 12 s, 45 s or 110 s, and first asks for what it had been offered. */
        PAUSES,
        /** Now and then it fetches all that is listed. */
        REWINDS,
        /** It reloads one rendition at a time. */
        SWITCHES,
        /** It asks for an MPD's segments by ranges. */
        RANGED
    }

    Incident {
        Set<How> ordered = EnumSet.noneOf(How.class);
        ordered.addAll(how);
        how = ordered;
    }

    boolean is(How one) {
        return how.contains(one);
    }

    int untilMs() {
        return atMs + ms;
    }

    boolean covers(long nowMs) {
        return nowMs >= atMs && nowMs < untilMs();
    }

    /** One that names no rendition is about them all. */
    boolean concerns(String rendition) {
        return is(constant(How.class, rendition)) || !namesRendition();
    }

    boolean namesRendition() {
        return EnumSet.range(How.V0, How.SU).stream().anyMatch(this::is);
    }

    Incident timed(int otherAtMs, int otherMs) {
        return new Incident(kind, otherAtMs, otherMs, how, count);
    }

    static Incident parse(String text) {
        String[] fields = text.split("/", -1);
        String[] head = fields[0].split("[@+]", -1);
        Set<How> how = EnumSet.noneOf(How.class);
        int count = 0;
        for (int at = 1; at < fields.length; at++) {
            if (fields[at].matches("[0-9]+")) {
                count = Integer.parseInt(fields[at]);
            } else {
                how.add(constant(How.class, fields[at]));
            }
        }
        int ms = head.length > 2 ? Integer.parseInt(head[2]) : 0;
        return new Incident(constant(Kind.class, head[0]), Integer.parseInt(head[1]), ms, how, count);
    }

    static <E extends Enum<E>> E constant(Class<E> type, String word) {
        return Enum.valueOf(type, word.toUpperCase(Locale.ROOT).replace('-', '_'));
    }

    static String word(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }

    @Override
    public String toString() {
        return word(kind) + "@" + atMs + (ms == 0 ? "" : "+" + ms)
                + how.stream().map(one -> "/" + word(one)).collect(Collectors.joining())
                + (count == 0 ? "" : "/" + count);
    }
}
