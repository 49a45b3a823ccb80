package hearthcast.lab.check;

import hearthcast.protocol.Scatter;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Spreads keys over many instances of a class, so that threads that lock the instance they use seldom meet. */
final class Striped<T> {
    static final int BITS = 8;
    private static final int STRIPES = 1 << BITS;

    private final List<T> stripes;

    Striped(Supplier<T> stripe) {
        stripes = Stream.generate(stripe).limit(STRIPES).toList();
    }

    static int index(long key) {
        return (int) (Scatter.mix(key) >>> (Long.SIZE - BITS));
    }

    T of(long key) {
        return stripes.get(index(key));
    }

    List<T> all() {
        return stripes;
    }
}
