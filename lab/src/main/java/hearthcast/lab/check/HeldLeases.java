package hearthcast.lab.check;

import org.agrona.collections.Long2LongHashMap;

/** Which leases their holders recorded as held, and which were credited, for any thread. A term's leases share words of bits. */
final class HeldLeases {
    private record Bits(Long2LongHashMap held, Long2LongHashMap credited) {}

    private final Striped<Bits> bits = new Striped<>(() -> new Bits(new Long2LongHashMap(0), new Long2LongHashMap(0)));

    void held(long lease) {
        mark(bits.of(lease >>> 6).held(), lease);
    }

    void credited(long lease) {
        mark(bits.of(lease >>> 6).credited(), lease);
    }

    /** The count of slots has missed so many. Call it once every thread is done. */
    long creditedButNotHeld() {
        return bits.all().stream()
                .flatMapToLong(each -> each.credited().keySet().stream()
                        .mapToLong(Long::longValue)
                        .map(word -> Long.bitCount(
                                each.credited().get(word) & ~each.held().get(word))))
                .sum();
    }

    private static void mark(Long2LongHashMap words, long lease) {
        synchronized (words) {
            words.put(lease >>> 6, words.get(lease >>> 6) | 1L << lease);
        }
    }
}
