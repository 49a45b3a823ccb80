package hearthcast.core.pool;

import hearthcast.core.pool.AnswerLayout.SmallShare;
import hearthcast.protocol.Times;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.LongPredicate;
import java.util.stream.Stream;

/**
 * The origins among which a viewer looks for room, while its shard says that their shares are small. It goes by the shard's word
 * for what each can send, and not by a measurement, to which a thin line looks just like a slow origin.
 */
final class Choices {
    /** One that had no room is taken to be full for this long. That is about a request's time. */
    private static final long FULL_US = 3_000_000;

    private final Map<Long, Long> fullUs = new TreeMap<>();
    private List<SmallShare> shares = List.of();
    private long endUs = Times.LONG_AGO;

    void onTold(List<SmallShare> told, long untilUs) {
        shares = told;
        endUs = untilUs;
        fullUs.keySet().retainAll(told.stream().map(SmallShare::origin).toList());
    }

    /** Infinite for one whose share is not known to be small. */
    double bytesPerS(long origin, long nowUs) {
        return known(nowUs)
                .filter(share -> share.origin() == origin)
                .mapToDouble(SmallShare::bytesPerS)
                .findFirst()
                .orElse(Double.POSITIVE_INFINITY);
    }

    /** Notes that one is full, and returns the other that has not been for longest, or 0. */
    long after(long full, LongPredicate isUsable, long nowUs) {
        fullUs.put(full, nowUs);
        return known(nowUs)
                .map(SmallShare::origin)
                .filter(origin -> origin != full && isUsable.test(origin))
                .min(Comparator.comparingLong(this::fullUs))
                .orElse(0L);
    }

    boolean isFull(long origin, long nowUs) {
        return nowUs - fullUs(origin) < FULL_US;
    }

    private long fullUs(long origin) {
        return fullUs.getOrDefault(origin, Times.LONG_AGO);
    }

    private Stream<SmallShare> known(long nowUs) {
        return nowUs < endUs ? shares.stream() : Stream.empty();
    }
}
