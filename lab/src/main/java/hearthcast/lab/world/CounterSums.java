package hearthcast.lab.world;

import hearthcast.protocol.Counters;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BiConsumer;

/** Adds up the counters of many cores, by kind. */
public final class CounterSums {
    private final Map<Class<? extends Enum<?>>, long[]> sums = new LinkedHashMap<>();

    public <E extends Enum<E>> void add(Counters<E> counters) {
        E[] names = counters.names().getEnumConstants();
        long[] sum = sums.computeIfAbsent(counters.names(), _ -> new long[names.length]);
        for (E name : names) {
            sum[name.ordinal()] += counters.get(name);
        }
    }

    public void add(CounterSums more) {
        more.forEach(this::add);
    }

    /** How far each has moved since {@code earlier}. */
    public CounterSums since(CounterSums earlier) {
        CounterSums change = new CounterSums();
        change.add(this);
        earlier.forEach((name, value) -> change.add(name, -value));
        return change;
    }

    /** Visits all but zeros, one kind after another. */
    public void forEach(BiConsumer<Enum<?>, Long> action) {
        sums.forEach((kind, sum) -> {
            for (Enum<?> name : kind.getEnumConstants()) {
                if (sum[name.ordinal()] != 0) {
                    action.accept(name, sum[name.ordinal()]);
                }
            }
        });
    }

    private void add(Enum<?> name, long amount) {
        long[] sum = sums.computeIfAbsent(name.getDeclaringClass(), kind -> new long[kind.getEnumConstants().length]);
        sum[name.ordinal()] += amount;
    }
}
