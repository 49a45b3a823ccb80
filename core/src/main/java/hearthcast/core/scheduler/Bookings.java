package hearthcast.core.scheduler;

import java.util.Arrays;

/**
 * How much of each box's time the shard has promised to runs. A booking ends by itself, or when its holder gives it up.
 * The books only spread the load well: the box keeps its own slots, so no promise rests on them.
 */
final class Bookings {
    /** A box's list is triples of grant, end and rate. */
    private static final int INTS = 3;

    private static final int MOST_PER_BOX = 64;
    private static final int TICK_BITS = 16;

    private Bookings() {}

    static boolean hasRoom(Member box) {
        return box.bookingCount < MOST_PER_BOX;
    }

    /** Forgets the last term's grants. The box says how busy their runs keep it. */
    static void open(Member box, double busyBytesPerS, long untilUs) {
        box.bookingCount = 0;
        box.bookedBytesPerS = 0;
        box.nextGrant = 0;
        add(box, -1, busyBytesPerS, untilUs);
    }

    /** Returns the number of a new grant. A spare, with no rate, takes no booking. */
    static int grant(Member box, double bytesPerS, long untilUs) {
        add(box, box.nextGrant, bytesPerS, untilUs);
        return box.nextGrant++;
    }

    /** Whether any of these grants is still booked. Each has the bit of its number, modulo 64. */
    static boolean hasAny(Member box, long grants) {
        for (int at = INTS * (box.bookingCount - 1); at >= 0; at -= INTS) {
            if (box.bookings[at] >= 0 && (grants >>> box.bookings[at] & 1) != 0) {
                return true;
            }
        }
        return false;
    }

    static void release(Member box, int grant) {
        for (int at = INTS * (box.bookingCount - 1); at >= 0; at -= INTS) {
            if (box.bookings[at] == grant) {
                remove(box, at);
            }
        }
    }

    /** Ends the bookings of grants that never reached their holder, or that it left without a word. */
    static void keepActive(Member box, int newestGrant, long active) {
        for (int at = INTS * (box.bookingCount - 1); at >= 0; at -= INTS) {
            long age = (long) newestGrant - box.bookings[at];
            if (box.bookings[at] >= 0 && age >= 0 && age < Long.SIZE && (active >>> age & 1) == 0) {
                remove(box, at);
            }
        }
    }

    /** Ends the bookings whose time is up, and returns when the next one ends. */
    static long expire(Member box, long nowUs) {
        long nextUs = Long.MAX_VALUE;
        for (int at = INTS * (box.bookingCount - 1); at >= 0; at -= INTS) {
            int ticksLeft = box.bookings[at + 1] - (int) (nowUs >> TICK_BITS);
            if (ticksLeft <= 0) {
                remove(box, at);
            } else {
                nextUs = Math.min(nextUs, nowUs + ((long) ticksLeft << TICK_BITS));
            }
        }
        return nextUs;
    }

    private static void add(Member box, int grant, double bytesPerS, long untilUs) {
        if (bytesPerS > 0) {
            int at = INTS * box.bookingCount++;
            if (at == box.bookings.length) {
                box.bookings = Arrays.copyOf(box.bookings, at + 2 * INTS);
            }
            box.bookings[at] = grant;
            box.bookings[at + 1] = (int) (untilUs >> TICK_BITS);
            box.bookings[at + 2] = Float.floatToRawIntBits((float) bytesPerS);
            box.bookedBytesPerS += (float) bytesPerS;
        }
    }

    private static void remove(Member box, int at) {
        float rest = box.bookedBytesPerS - Float.intBitsToFloat(box.bookings[at + 2]);
        System.arraycopy(box.bookings, INTS * --box.bookingCount, box.bookings, at, INTS);
        box.bookedBytesPerS = box.bookingCount == 0 ? 0 : Math.max(0, rest);
    }
}
