package hearthcast.backport.standin;

import java.util.AbstractList;
import java.util.AbstractMap;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Optional;
import java.util.ServiceLoader;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** For sequenced collections and arrays. The last of a linked set or map takes a walk through all of it. */
@Extensions
public final class CollectionExtensions {
    private CollectionExtensions() {}

    public static <T> T getFirst(Collection<T> all) {
        return all.iterator().next();
    }

    public static <T> T getLast(List<T> list) {
        return list.get(lastIndex(list));
    }

    public static <T> T getLast(Collection<T> all) {
        Iterator<T> rest = all.iterator();
        T last = rest.next();
        while (rest.hasNext()) {
            last = rest.next();
        }
        return last;
    }

    public static <T> T removeFirst(Collection<T> all) {
        Iterator<T> each = all.iterator();
        T first = each.next();
        each.remove();
        return first;
    }

    public static <T> T removeLast(List<T> list) {
        return list.remove(lastIndex(list));
    }

    public static <T> void addFirst(List<T> list, T element) {
        list.add(0, element);
    }

    public static <T> void addLast(List<T> list, T element) {
        list.add(element);
    }

    public static <T> void addFirst(Set<T> set, T element) {
        List<T> rest = new ArrayList<>(set);
        set.clear();
        set.add(element);
        set.addAll(rest);
    }

    public static <T> void addLast(Set<T> set, T element) {
        set.remove(element);
        set.add(element);
    }

    /** A view that cannot be changed. */
    public static <T> List<T> reversed(List<T> list) {
        return new AbstractList<>() {
            @Override
            public T get(int index) {
                return list.get(list.size() - 1 - index);
            }

            @Override
            public int size() {
                return list.size();
            }
        };
    }

    /** A copy that cannot be changed. */
    public static <T> Set<T> reversed(Set<T> set) {
        return Collections.unmodifiableSet(new LinkedHashSet<>(reversed(new ArrayList<>(set))));
    }

    public static <T> T[] toArray(Collection<?> all, IntFunction<T[]> arrays) {
        return all.toArray(arrays.apply(0));
    }

    public static <K, V> Map.@Nullable Entry<K, V> firstEntry(Map<K, V> map) {
        return map.isEmpty() ? null : new AbstractMap.SimpleImmutableEntry<>(getFirst(map.entrySet()));
    }

    public static <K, V> Map.@Nullable Entry<K, V> lastEntry(Map<K, V> map) {
        return map.isEmpty() ? null : new AbstractMap.SimpleImmutableEntry<>(getLast(map.entrySet()));
    }

    public static <K, V> Map.@Nullable Entry<K, V> pollFirstEntry(Map<K, V> map) {
        Map.Entry<K, V> first = firstEntry(map);
        if (first != null) {
            map.remove(first.getKey());
        }
        return first;
    }

    public static <K, V> @Nullable V putLast(Map<K, V> map, K key, V value) {
        V before = map.remove(key);
        map.put(key, value);
        return before;
    }

    public static <K> Set<K> sequencedKeySet(Map<K, ?> map) {
        return map.keySet();
    }

    public static <V> Collection<V> sequencedValues(Map<?, V> map) {
        return map.values();
    }

    public static <S> Optional<S> findFirst(ServiceLoader<S> providers) {
        Iterator<S> each = providers.iterator();
        return each.hasNext() ? Optional.of(each.next()) : Optional.empty();
    }

    @StaticOf(Arrays.class)
    public static int mismatch(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
        int aLength = aTo - Objects.checkFromToIndex(aFrom, aTo, a.length);
        int bLength = bTo - Objects.checkFromToIndex(bFrom, bTo, b.length);
        int same = 0;
        while (same < aLength && same < bLength && a[aFrom + same] == b[bFrom + same]) {
            same++;
        }
        return same == aLength && same == bLength ? -1 : same;
    }

    @StaticOf(Arrays.class)
    public static boolean equals(byte[] a, int aFrom, int aTo, byte[] b, int bFrom, int bTo) {
        return mismatch(a, aFrom, aTo, b, bFrom, bTo) < 0;
    }

    private static int lastIndex(List<?> list) {
        if (list.isEmpty()) {
            throw new NoSuchElementException();
        }
        return list.size() - 1;
    }
}
