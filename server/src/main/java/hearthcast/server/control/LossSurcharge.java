package hearthcast.server.control;

import java.util.function.LongSupplier;

/**
 * Adds to a reply's price what Linux has lately had to send again for each byte. A reservation can be spent in one burst, so
 * charging retransmissions only once they have gone would pass it after every burst. Thread-safe.
 */
final class LossSurcharge {
    /** About as long as Linux sends again to a home that then gives up. */
    private static final double RECENT_US = 5_000_000;

    /** Linux doubles its waits, so it repeats nothing more often than this for one caller. */
    private static final int MOST_REPEATS = 8;

    /** Counts as sent without loss, so that the surcharge fades while nothing is sent. */
    private static final int BENEFIT_BYTES = 4_000;

    private final LongSupplier clockUs;
    private long atUs;
    private double sentBytes;
    private double resentBytes;

    LossSurcharge(LongSupplier clockUs) {
        this.clockUs = clockUs;
        atUs = clockUs.getAsLong();
    }

    synchronized int priceOf(int bytes) {
        fade();
        return (int) (bytes * (1 + Math.min(MOST_REPEATS, resentBytes / (sentBytes + BENEFIT_BYTES))));
    }

    synchronized void onSent(int bytes) {
        fade();
        sentBytes += bytes;
    }

    synchronized void onResent(long bytes) {
        fade();
        resentBytes += (double) bytes;
    }

    private void fade() {
        long nowUs = clockUs.getAsLong();
        double kept = Math.exp((double) (atUs - nowUs) / RECENT_US);
        atUs = nowUs;
        sentBytes *= kept;
        resentBytes *= kept;
    }
}
