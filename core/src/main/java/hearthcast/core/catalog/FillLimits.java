package hearthcast.core.catalog;

import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * When and how fast origins may seed shelves. See journal/filling.md.
 *
 * @param hours whether a calendar's millisecond is within them; null for all day
 * @param bytesPerS on average, for all shards together
 */
public record FillLimits(@Nullable LongPredicate hours, long bytesPerS) {
    public static final long UNLIMITED = Long.MAX_VALUE;
    public static final FillLimits NONE = new FillLimits(null, UNLIMITED);

    public boolean isAny() {
        return hours != null || bytesPerS != UNLIMITED;
    }

    public boolean isOpenAt(long wallMs) {
        return bytesPerS > 0 && (hours == null || hours.test(wallMs));
    }
}
