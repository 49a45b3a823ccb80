package hearthcast.backport.standin;

import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.SplittableRandom;

/** For {@code RandomGenerator}, which becomes {@code Object}: a {@link Random} or a {@link SplittableRandom}. */
@Extensions
public final class ChanceExtensions {
    private ChanceExtensions() {}

    public static long nextLong(Object source) {
        return source instanceof Random random ? random.nextLong() : ((SplittableRandom) source).nextLong();
    }

    public static long nextLong(Object source, long bound) {
        return nextLong(source, 0, bound);
    }

    public static long nextLong(Object source, long from, long bound) {
        return splittable(source).nextLong(from, bound);
    }

    public static int nextInt(Object source) {
        return splittable(source).nextInt();
    }

    public static int nextInt(Object source, int bound) {
        return source instanceof Random random ? random.nextInt(bound) : ((SplittableRandom) source).nextInt(bound);
    }

    public static int nextInt(Object source, int from, int bound) {
        return splittable(source).nextInt(from, bound);
    }

    public static boolean nextBoolean(Object source) {
        return splittable(source).nextBoolean();
    }

    public static double nextDouble(Object source) {
        return splittable(source).nextDouble();
    }

    public static double nextDouble(Object source, double bound) {
        return splittable(source).nextDouble(bound);
    }

    public static double nextDouble(Object source, double from, double bound) {
        return splittable(source).nextDouble(from, bound);
    }

    public static double nextExponential(Object source) {
        return -Math.log1p(-nextDouble(source));
    }

    @StaticOf(Collections.class)
    public static void shuffle(List<?> list, Object source) {
        for (int left = list.size(); left > 1; left--) {
            Collections.swap(list, left - 1, nextInt(source, left));
        }
    }

    /** For one draw, which is then as hard to guess as the source's own. */
    private static SplittableRandom splittable(Object source) {
        return source instanceof Random random ? new SplittableRandom(random.nextLong()) : (SplittableRandom) source;
    }
}
