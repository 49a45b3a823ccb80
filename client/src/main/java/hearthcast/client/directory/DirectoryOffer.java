package hearthcast.client.directory;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import hearthcast.client.cluster.Rotation;
import java.util.List;

/**
 * The answer to a poll for the directory.
 *
 * @param head empty if the caller's version is as new
 * @param rotations all of them, or empty if the caller has as many
 * @param wantsHead the caller's version is later than any that this server has seen
 * @param calendarMs the server's, since 1970, or 0 if it does not say
 */
public record DirectoryOffer(
        byte[] head,
        long pollAfterMs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rotation> rotations,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wantsHead,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long calendarMs) {
    public static final String HEAD = "/directory/head";
    public static final String LATER = "/directory/later";
    public static final String PART = "/directory/part";
    public static final String REVOKED = "/directory/revoked";
    public static final long MAX_WAIT_MS = 5_000;
    public static final long MIN_POLL_MS = 500;
    public static final long MAX_POLL_MS = 300_000;
}
