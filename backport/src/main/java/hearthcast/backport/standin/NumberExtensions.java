package hearthcast.backport.standin;

import java.math.BigInteger;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.temporal.ChronoUnit;
import java.util.concurrent.TimeUnit;

/** For arithmetic and time. */
@Extensions
public final class NumberExtensions {
    private NumberExtensions() {}

    @StaticOf(Math.class)
    public static long clamp(long value, long least, long most) {
        if (least > most) {
            throw new IllegalArgumentException(least + " > " + most);
        }
        return Math.min(most, Math.max(value, least));
    }

    @StaticOf(Math.class)
    public static int clamp(long value, int least, int most) {
        return (int) clamp(value, (long) least, (long) most);
    }

    @StaticOf(Math.class)
    public static double clamp(double value, double least, double most) {
        if (Double.isNaN(most) || Double.compare(least, most) > 0) {
            throw new IllegalArgumentException(least + " > " + most);
        }
        return Math.min(most, Math.max(value, least));
    }

    @StaticOf(Math.class)
    public static long ceilDiv(long x, long y) {
        return Math.floorDiv(x, y) + (x % y == 0 ? 0 : 1);
    }

    @StaticOf(Math.class)
    public static long ceilDiv(long x, int y) {
        return ceilDiv(x, (long) y);
    }

    @StaticOf(Math.class)
    public static int ceilDiv(int x, int y) {
        return (int) ceilDiv((long) x, (long) y);
    }

    public static long longValueExact(BigInteger number) {
        if (number.bitLength() >= Long.SIZE) {
            throw new ArithmeticException("BigInteger out of long range");
        }
        return number.longValue();
    }

    @SuppressWarnings("JavaDurationGetSecondsToToSeconds")
    public static long toSeconds(Duration duration) {
        return duration.getSeconds();
    }

    @StaticOf(LocalTime.class)
    public static LocalTime ofInstant(Instant instant, ZoneId zone) {
        return instant.atZone(zone).toLocalTime();
    }

    public static boolean isPositive(Duration duration) {
        return !duration.isNegative() && !duration.isZero();
    }

    /** Stops at 292 years, in every unit. */
    public static long convert(TimeUnit unit, Duration duration) {
        long ns;
        try {
            ns = duration.toNanos();
        } catch (ArithmeticException _) {
            ns = duration.isNegative() ? Long.MIN_VALUE : Long.MAX_VALUE;
        }
        return ns / unit.toNanos(1);
    }

    public static ChronoUnit toChronoUnit(TimeUnit unit) {
        return ChronoUnit.valueOf(unit.name().replaceAll("(?<=.)SECONDS", "S"));
    }
}
