package hearthcast.lab.bench.placement;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** What a holder shows a box of a grant, in place of its greeting. Instances are reused. */
final class Shown {
    static final int BYTES = 6 * Long.BYTES;

    /** In place of a number, for a later greeting that only warns. */
    static final int NO_GRANT = -1;

    long box;
    long address;
    long term;
    long segment;
    long startByUs;
    int number;

    /** How many rungs, from the lowest, the shard said that the box has on its shelf. With none, it carries a copy. */
    int shelved;

    boolean isTipped;

    /** Whether it tells the box to look for its shard. */
    boolean warns;

    void write(MutableDirectBuffer into, int at) {
        into.putLong(at, box);
        into.putLong(at + 8, address);
        into.putLong(at + 16, term);
        into.putLong(at + 24, segment);
        into.putLong(at + 32, startByUs);
        into.putInt(at + 40, number);
        into.putShort(at + 44, (short) shelved);
        into.putByte(at + 46, (byte) (isTipped ? 1 : 0));
        into.putByte(at + 47, (byte) (warns ? 1 : 0));
    }

    Shown read(DirectBuffer from, int at) {
        box = from.getLong(at);
        address = from.getLong(at + 8);
        term = from.getLong(at + 16);
        segment = from.getLong(at + 24);
        startByUs = from.getLong(at + 32);
        number = from.getInt(at + 40);
        shelved = from.getShort(at + 44);
        isTipped = from.getByte(at + 46) != 0;
        warns = from.getByte(at + 47) != 0;
        return this;
    }
}
