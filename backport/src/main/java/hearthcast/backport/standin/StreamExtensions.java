package hearthcast.backport.standin;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.IntUnaryOperator;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Collector;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.stream.StreamSupport;

/** For {@code java.util.stream}. */
@Extensions
public final class StreamExtensions {
    private StreamExtensions() {}

    public static <T> List<T> toList(Stream<T> stream) {
        List<T> all = stream.collect(Collectors.toCollection(ArrayList::new));
        return Collections.unmodifiableList(all);
    }

    public static <T> Stream<T> takeWhile(Stream<T> stream, Predicate<? super T> test) {
        Iterator<T> source = stream.iterator();
        Spliterator<T> taken = new Spliterators.AbstractSpliterator<>(Long.MAX_VALUE, Spliterator.ORDERED) {
            private boolean hasFailed;

            @Override
            public boolean tryAdvance(Consumer<? super T> next) {
                if (hasFailed || !source.hasNext()) {
                    return false;
                }
                T element = source.next();
                hasFailed = !test.test(element);
                if (!hasFailed) {
                    next.accept(element);
                }
                return !hasFailed;
            }
        };
        return StreamSupport.stream(taken, false).onClose(stream::close);
    }

    public static IntStream takeWhile(IntStream stream, IntPredicate test) {
        return takeWhile(stream.boxed(), test::test).mapToInt(Integer::intValue);
    }

    @StaticOf(Stream.class)
    public static <T> Stream<T> iterate(T first, Predicate<? super T> test, UnaryOperator<T> next) {
        return takeWhile(Stream.iterate(first, next), test);
    }

    /** Android's endless one works a step ahead. */
    @StaticOf(IntStream.class)
    public static IntStream iterate(int first, IntPredicate test, IntUnaryOperator next) {
        return iterate((Integer) first, test::test, next::applyAsInt).mapToInt(Integer::intValue);
    }

    @StaticOf(Collectors.class)
    public static <T> Collector<T, ?, Set<T>> toUnmodifiableSet() {
        return Collectors.collectingAndThen(Collectors.<T>toSet(), Set::copyOf);
    }

    @StaticOf(Collectors.class)
    public static <T, K, V> Collector<T, ?, Map<K, V>> toUnmodifiableMap(Function<T, K> key, Function<T, V> value) {
        return Collectors.collectingAndThen(Collectors.toMap(key, value), Map::copyOf);
    }
}
