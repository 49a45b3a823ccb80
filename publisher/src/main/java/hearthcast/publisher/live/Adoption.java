package hearthcast.publisher.live;

import hearthcast.client.index.TitleIndex;
import org.jspecify.annotations.Nullable;

/**
 * Where a publisher carries another's programme on from.
 *
 * @param index the other's last, as far as this publisher can see
 * @param missedMs how much of another encoder's newest segments players have missed; they get its very newest in any case
 * @param atMs when that was so, by the calendar. A playlist is adopted only once its top can be read.
 * @param leap if players may have had later indexes
 */
public record Adoption(
        TitleIndex index,
        long missedMs,
        long atMs,
        @Nullable Leap leap) {}
