package hearthcast.role;

import hearthcast.core.Tuning;
import hearthcast.net.Budget;
import hearthcast.net.Rate;
import java.nio.ByteBuffer;
import java.time.Clock;
import java.time.LocalTime;
import java.time.YearMonth;
import org.jspecify.annotations.Nullable;

/**
 * Holds a box to its household's rate, hours and monthly bytes. Thread-safe.
 *
 * <p>As a {@link Budget} it is a hard stop. Viewers should never meet that stop, so {@link #pause} takes the slots off
 * offer early enough for the last term and its leases to run out first.
 */
final class Allowance implements Budget {
    /** Why the box is lending nothing. */
    enum Pause {
        OUTSIDE_HOURS,
        MONTHLY_LIMIT
    }

    static final int NOTICE_S = (Tuning.DEFAULT.termUs() + Tuning.DEFAULT.maxLeaseUs()) / 1_000_000 + 2;

    private static final int MAGIC_AND_VERSION = 'H' << 24 | 'C' << 16 | 'U' << 8 | 1;
    private static final int SAVED_BYTES = 2 * Integer.BYTES + Long.BYTES;

    /** A small monthly limit is not all given up to the notice. */
    private static final int MOST_RESERVED_PARTS = 10;

    private final Household household;
    private final Clock clock;
    private final Rate rate;
    private int month;
    private long monthBytes;

    /** {@code saved} is what {@link #toBytes} gave; anything else counts as nothing used. */
    Allowance(Household household, Clock clock, byte[] saved) {
        this.household = household;
        this.clock = clock;
        this.rate = new Rate(household.uploadBytesPerS());
        ByteBuffer in = ByteBuffer.wrap(saved);
        if (saved.length == SAVED_BYTES && in.getInt() == MAGIC_AND_VERSION) {
            month = in.getInt();
            monthBytes = Math.max(0, in.getLong());
        }
    }

    synchronized byte[] toBytes() {
        return ByteBuffer.allocate(SAVED_BYTES)
                .putInt(MAGIC_AND_VERSION)
                .putInt(month)
                .putLong(monthBytes)
                .array();
    }

    /** A box without a clock battery boots in the past, so only a later month starts the count again. */
    synchronized long monthBytes() {
        YearMonth now = YearMonth.now(clock);
        int number = now.getYear() * 12 + now.getMonthValue();
        if (number > month) {
            month = number;
            monthBytes = 0;
        }
        return monthBytes;
    }

    synchronized @Nullable Pause pause() {
        LocalTime now = LocalTime.now(clock);
        if (!household.hours().contains(now) || !household.hours().contains(now.plusSeconds(NOTICE_S))) {
            return Pause.OUTSIDE_HOURS;
        }
        long reserve = Math.min(household.uploadBytesPerS() * NOTICE_S, household.monthlyBytes() / MOST_RESERVED_PARTS);
        return monthBytes() >= household.monthlyBytes() - reserve ? Pause.MONTHLY_LIMIT : null;
    }

    /** How much may be sent now, at any rate. */
    synchronized long leftBytes() {
        return household.hours().contains(LocalTime.now(clock))
                ? Math.max(0, household.monthlyBytes() - monthBytes())
                : 0;
    }

    @Override
    public synchronized long take(long wanted, long nowUs) {
        long taken = rate.take(Math.min(wanted, leftBytes()), nowUs);
        monthBytes += taken;
        return taken;
    }

    @Override
    public long bytesPerS() {
        return household.uploadBytesPerS();
    }

    @Override
    public synchronized long burstBytes() {
        return rate.burstBytes();
    }

    @Override
    public synchronized void onIdle(long nowUs) {
        rate.onIdle(nowUs);
    }
}
