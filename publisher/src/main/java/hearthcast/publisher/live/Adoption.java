package hearthcast.publisher.live;

import hearthcast.client.index.TitleIndex;
import org.jspecify.annotations.Nullable;

/**
 * Where a publisher carries another's programme on from.
 *
 * @param index the other's last, as far as this publisher can see
 * @param missedMs how long ago its newest segment was made
 * @param atMs when that was so, by the calendar. A playlist is adopted only once its top can be read.
 * @param leap if players may have had later indexes
 */
public record Adoption(
        TitleIndex index,
        long missedMs,
        long atMs,
        @Nullable Leap leap) {
    /** An encoder's file that is dated longer than this before the index's newest segment is taken to be of another calendar. */
    public static final long MOST_STALE_MS = 120_000;
}
