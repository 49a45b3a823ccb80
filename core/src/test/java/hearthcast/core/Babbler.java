package hearthcast.core;

import java.lang.reflect.Method;
import java.lang.reflect.Modifier;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.function.LongSupplier;

/** Fills every field of a generated encoder, so that a field which the schema gains is tried too. */
final class Babbler {
    private static final long[] EXTREMES = {
        0,
        -1,
        1,
        31,
        32,
        33,
        255,
        Integer.MAX_VALUE,
        Integer.MAX_VALUE - 1,
        Integer.MIN_VALUE,
        Long.MAX_VALUE,
        Long.MIN_VALUE
    };
    private static final float[] EXTREME_FLOATS = {
        0, -1, Float.MIN_VALUE, Float.MAX_VALUE, Float.NaN, Float.POSITIVE_INFINITY, Float.NEGATIVE_INFINITY
    };
    private static final Set<String> NOT_FIELDS = Set.of("next", "clear", "limit");

    /** One field in so many is senseless, and a group has fewer entries than so many. */
    private static final int RARITY = 6;

    private static final int MOST_ENTRIES = 7;

    private final Random random;
    private final Map<String, LongSupplier> usual = new HashMap<>();

    private final Map<Class<?>, List<Method>> writers = new HashMap<>();

    Babbler(Random random) {
        this.random = random;
    }

    /** Says what fields of this name hold when they make sense. Others then hold a small number. */
    Babbler usually(String field, LongSupplier value) {
        usual.put(field, value);
        return this;
    }

    long senseless() {
        return random.nextInt(4) == 0 ? random.nextLong() : EXTREMES[random.nextInt(EXTREMES.length)];
    }

    /** Groups are written in the order of their names, which is the schema's. */
    <E> E fill(E encoder) {
        try {
            for (Method method : writers.computeIfAbsent(encoder.getClass(), Babbler::writers)) {
                write(encoder, method);
            }
        } catch (ReflectiveOperationException e) {
            throw new LinkageError("cannot fill " + encoder.getClass(), e);
        }
        return encoder;
    }

    private static List<Method> writers(Class<?> encoder) {
        return Arrays.stream(encoder.getDeclaredMethods())
                .filter(method -> Modifier.isPublic(method.getModifiers()) && !Modifier.isStatic(method.getModifiers()))
                .filter(method -> method.getReturnType().getSimpleName().endsWith("Encoder"))
                .filter(method -> method.getParameterCount() < 2 && !NOT_FIELDS.contains(method.getName()))
                .sorted(Comparator.comparing(Method::getName).thenComparing(Method::toString))
                .toList();
    }

    private void write(Object encoder, Method method) throws ReflectiveOperationException {
        if (method.getParameterCount() == 0) {
            fill(method.invoke(encoder));
        } else if (method.getReturnType() == encoder.getClass()) {
            method.invoke(encoder, value(method.getName(), method.getParameterTypes()[0]));
        } else {
            int entries = random.nextInt(MOST_ENTRIES);
            Object group = method.invoke(encoder, entries);
            for (int left = entries; left > 0; left--) {
                fill(group.getClass().getMethod("next").invoke(group));
            }
        }
    }

    private Object value(String field, Class<?> type) {
        boolean isSenseless = random.nextInt(RARITY) == 0;
        if (type.isEnum()) {
            // The last stands for no value, and is malformed.
            return type.getEnumConstants()[random.nextInt(type.getEnumConstants().length - 1)];
        } else if (type == boolean.class) {
            return random.nextBoolean();
        } else if (type == float.class) {
            return isSenseless ? EXTREME_FLOATS[random.nextInt(EXTREME_FLOATS.length)] : random.nextFloat(1e7f);
        }
        long value = isSenseless
                ? senseless()
                : usual.getOrDefault(field, () -> random.nextInt(4)).getAsLong();
        return switch (type.getName()) {
            case "long" -> (Object) value;
            case "int" -> (int) value;
            case "short" -> (short) value;
            default -> (byte) value;
        };
    }
}
