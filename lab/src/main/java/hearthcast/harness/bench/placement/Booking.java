package hearthcast.harness.bench.placement;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** What a holder shows a box of a grant, in place of its requests. Instances are reused. */
final class Booking {
    static final int BYTES = 6 * Long.BYTES;

    long box;
    long address;
    long term;
    long segment;

    /** On the box's clock: the earliest that the shard can have ended the booking. */
    long untilUs;

    /** What the booked chunks take of the uplink. */
    int bytesPerS;

    /** What the box is to relay, or 0. */
    int stripe;

    void write(MutableDirectBuffer into, int at) {
        into.putLong(at, box);
        into.putLong(at + 8, address);
        into.putLong(at + 16, term);
        into.putLong(at + 24, segment);
        into.putLong(at + 32, untilUs);
        into.putInt(at + 40, bytesPerS);
        into.putInt(at + 44, stripe);
    }

    Booking read(DirectBuffer from, int at) {
        box = from.getLong(at);
        address = from.getLong(at + 8);
        term = from.getLong(at + 16);
        segment = from.getLong(at + 24);
        untilUs = from.getLong(at + 32);
        bytesPerS = from.getInt(at + 40);
        stripe = from.getInt(at + 44);
        return this;
    }
}
