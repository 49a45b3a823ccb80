package hearthcast.protocol;

import java.util.concurrent.atomic.AtomicLongArray;

/** One number for each constant of an enum. One thread writes; any thread may read. */
public final class Counters<E extends Enum<E>> {
    private final Class<E> names;
    private final AtomicLongArray values;

    public Counters(Class<E> names) {
        this.names = names;
        this.values = new AtomicLongArray(names.getEnumConstants().length);
    }

    public void increment(E name) {
        add(name, 1);
    }

    public void add(E name, long amount) {
        set(name, values.getPlain(name.ordinal()) + amount);
    }

    public void set(E name, long value) {
        values.setOpaque(name.ordinal(), value);
    }

    public long get(E name) {
        return values.getOpaque(name.ordinal());
    }

    public Class<E> names() {
        return names;
    }
}
