package hearthcast.transport.seal;

/** The last 128 packet numbers received, against replay (RFC 4303, 3.4.3). Anything older counts as seen. */
final class ReplayWindow {
    private static final int SIZE = 2 * Long.SIZE;

    private int largest = -1;
    private long recent;
    private long older;

    static boolean has(long recent, long older, long age) {
        return age >= 0 && age < SIZE && ((age < Long.SIZE ? recent : older) >>> age & 1) != 0;
    }

    int largest() {
        return largest;
    }

    boolean isFresh(int number) {
        long age = (long) largest - number;
        return age < SIZE && !has(recent, older, age);
    }

    /** Only for a fresh number. */
    void add(int number) {
        for (long step = Math.min(SIZE, (long) number - largest); step > 0; step--) {
            older = older << 1 | recent >>> (Long.SIZE - 1);
            recent <<= 1;
        }
        largest = Math.max(largest, number);
        int age = largest - number;
        if (age < Long.SIZE) {
            recent |= 1L << age;
        } else {
            older |= 1L << (age - Long.SIZE);
        }
    }

    Pull toPull(long receivedUs, int heldUs, int limit) {
        return new Pull(largest, recent, older, receivedUs, heldUs, limit);
    }
}
