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
 * @param rotations those that the caller lacks, or all of them if it lacks any and does not know {@link hearthcast.client.cluster.TrustStore#KNOWN}
 * @param wantsHead the caller's version is later than any that this server has seen
 * @param uncheckedMs how long ago control confirmed this server's version, itself or through other servers
 * @param calendarMs the server's, since 1970, or 0 if it does not say
 */
public record DirectoryOffer(
        byte[] head,
        long pollAfterMs,

        @JsonInclude(JsonInclude.Include.NON_EMPTY) @JsonSetter(nulls = Nulls.AS_EMPTY)
        List<Rotation> rotations,

        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean wantsHead,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long uncheckedMs,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) long calendarMs) {
    public static final String HEAD = "/directory/head";
    public static final String LATER = "/directory/later";
    public static final String PART = "/directory/part";
    public static final String REVOKED = "/directory/revoked";
    public static final long MAX_WAIT_MS = 5_000;
    public static final long MIN_POLL_MS = 500;
    public static final long MAX_POLL_MS = 300_000;

    /** Also stands for never. */
    static final long MAX_UNCHECKED_MS = 1L << 40;

    /** Well over the time that control's word takes to arrive, even through another server. */
    private static final long STALE_AFTER_MS = 20_000;

    public DirectoryOffer {
        pollAfterMs = Math.clamp(pollAfterMs, MIN_POLL_MS, MAX_POLL_MS);
        uncheckedMs = Math.clamp(uncheckedMs, 0, MAX_UNCHECKED_MS);
    }

    /** Whether the server is cut off from control, or control is down. */
    boolean mayBeOld() {
        return uncheckedMs > STALE_AFTER_MS;
    }
}
