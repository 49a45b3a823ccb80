package hearthcast.harness.bench.placement;

import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import java.util.Arrays;
import java.util.Map;

/** What one box really holds and has time for, against which each grant on it is checked. */
final class Truth {
    /** Further bookings are checked but not kept, which can only hide an excess. */
    private static final int MOST_BOOKINGS = 24;

    private static final int RATE_BITS = 24;

    /** Shelves, rising, each above its cells. */
    final long[] holdings;

    private final long uplinkBytesPerS;

    /** Each is an end in milliseconds, above a rate. */
    private final long[] bookings = new long[MOST_BOOKINGS];

    private long bookedTerm;

    Truth(Map<Integer, Integer> shelves, long uplinkBytesPerS) {
        this.uplinkBytesPerS = uplinkBytesPerS;
        holdings = shelves.entrySet().stream()
                .mapToLong(held -> (long) held.getKey() << Integer.SIZE | Integer.toUnsignedLong(held.getValue()))
                .sorted()
                .toArray();
    }

    static int shelf(long holding) {
        return (int) (holding >>> Integer.SIZE);
    }

    long digest() {
        return Arrays.stream(holdings)
                .map(holding -> Shelf.digest(shelf(holding), (int) holding))
                .sum();
    }

    boolean holds(Title title, long segment) {
        int at = ~Arrays.binarySearch(holdings, (long) Shelf.of(segment) << Integer.SIZE);
        return !title.live()
                && at < holdings.length
                && shelf(holdings[at]) == Shelf.of(segment)
                && ((int) holdings[at] & Shelf.cell(title, SegmentKey.track(segment))) != 0;
    }

    /** Returns false if the uplink cannot carry this beside the term's other bookings. */
    boolean book(Booking booking, long nowUs) {
        if (booking.untilUs <= nowUs || booking.bytesPerS == 0) {
            return true;
        }
        if (booking.term != bookedTerm) {
            bookedTerm = booking.term;
            Arrays.fill(bookings, 0);
        }
        long bytesPerS = booking.bytesPerS;
        int free = 0;
        for (int at = 0; at < MOST_BOOKINGS; at++) {
            if (bookings[at] >>> RATE_BITS > nowUs / 1_000) {
                bytesPerS += bookings[at] & ((1 << RATE_BITS) - 1);
            } else {
                free = at;
            }
        }
        bookings[free] = booking.untilUs / 1_000 << RATE_BITS | booking.bytesPerS;
        return bytesPerS <= uplinkBytesPerS;
    }
}
