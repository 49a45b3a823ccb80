package hearthcast.core.ledger;

/** Two ints in each word, the lower half first. */
final class Halves {
    private Halves() {}

    static int get(long[] words, int half) {
        return (int) (words[half >> 1] >>> shift(half));
    }

    static void set(long[] words, int half, int value) {
        words[half >> 1] =
                (words[half >> 1] & ~(0xffffffffL << shift(half))) | Integer.toUnsignedLong(value) << shift(half);
    }

    private static int shift(int half) {
        return (half & 1) * Integer.SIZE;
    }
}
