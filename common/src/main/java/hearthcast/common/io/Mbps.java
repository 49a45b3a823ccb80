package hearthcast.common.io;

import java.math.BigDecimal;

/** People give rates in megabits a second, and the code counts bytes. */
public final class Mbps {
    /** A petabit a second: far above any real rate, and far below overflow. */
    public static final long MAX = 1_000_000_000;

    private static final BigDecimal BYTES_PER_MEGABIT = BigDecimal.valueOf(125_000);

    private Mbps() {}

    public static long toBytesPerS(BigDecimal mbps) {
        return mbps.multiply(BYTES_PER_MEGABIT).longValue();
    }

    /** Exact, so that a rate survives being written and read. */
    public static String format(long bytesPerS) {
        return BigDecimal.valueOf(bytesPerS)
                .divide(BYTES_PER_MEGABIT)
                .stripTrailingZeros()
                .toPlainString();
    }
}
