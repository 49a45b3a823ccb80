package hearthcast.box.gateway;

import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * What a blocking reload asks its playlist to have (draft-pantos-hls-rfc8216bis, 6.2.5.2).
 *
 * @param number {@code _HLS_msn}, or {@link #ABSENT}
 * @param place {@code _HLS_part}, or {@link #ABSENT} if all of the segment is wanted
 */
record Directives(long number, long place) {
    private static final long ABSENT = -1;
    private static final long MALFORMED = -2;
    private static final Pattern NUMBER = Pattern.compile("[?&]_HLS_msn=([^&]*)");
    private static final Pattern PLACE = Pattern.compile("[?&]_HLS_part=([^&]*)");

    static Directives of(String uri) {
        return new Directives(read(NUMBER, uri), read(PLACE, uri));
    }

    boolean isMalformed() {
        return number == MALFORMED || place == MALFORMED || (number == ABSENT && place != ABSENT);
    }

    boolean blocks() {
        return number >= 0;
    }

    /**
     * A place beyond a segment's last means the next one's first. {@code open} parts follow the playlist's last segment. After one
     * without parts hls.js asks for all of the next, and would run dry while it waited, so there the first part will do.
     */
    boolean areMetBy(PartedPlaylist playlist, int open) {
        long behind = playlist.nextNumber() - number;
        int last = playlist.lastParts().size();
        return behind == 1
                ? last == 0 || place < last || open > 0
                : behind > 1
                        || (behind == 0 && (place != ABSENT || last == 0) && Math.max(0, place) < open)
                        || !blocks();
    }

    /** All of its last segment, and whatever follows, come only with the end. */
    boolean areMetBeforeTheEndOf(PartedPlaylist playlist) {
        long behind = playlist.nextNumber() - number;
        return !blocks()
                || behind > 1
                || (behind == 1
                        && place != ABSENT
                        && place < playlist.lastParts().size());
    }

    /** More than two segments ahead, or than the Advance Part Limit, which is 3 s and at least three parts. */
    boolean areFarAheadOf(PartedPlaylist playlist, int open) {
        long ahead = number - playlist.nextNumber();
        return ahead > (open > 0 ? 2 : 1)
                || (ahead == 0 && place - (open - 1) > Math.max(3, 3_000_000 / playlist.targetUs()));
    }

    private static long read(Pattern directive, String uri) {
        Matcher found = directive.matcher(uri);
        return !found.find()
                ? ABSENT
                : found.group(1).matches("[0-9]{1,18}") ? Long.parseLong(found.group(1)) : MALFORMED;
    }
}
