package hearthcast.harness.bench.placement;

import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;

/** What a viewer shows a box, in place of an upload. Instances are reused. */
final class Lease {
    static final int BYTES = 6 * Long.BYTES;

    /** What the viewer does with it. */
    enum Use {
        /** The box uploads for {@link #holdUs}, and then reports the lease spent. */
        UPLOAD,
        /** The viewer gives it up, no sooner than after {@link #holdUs}. */
        HOLD,
        /** The same for a lease that came from another host, and may have been given up before it got here. */
        PAST
    }

    private static final Use[] USES = Use.values();

    long box;
    long address;
    long term;

    /** On the box's clock: when it expires, or may have been given up. */
    long expiresUs;

    int number;
    int shelf;
    int holdUs;
    Use use = Use.UPLOAD;

    /** When it reached the box's host. Not sent. */
    long shownUs;

    void write(MutableDirectBuffer into, int at) {
        into.putLong(at, box);
        into.putLong(at + 8, address);
        into.putLong(at + 16, term);
        into.putLong(at + 24, expiresUs);
        into.putInt(at + 32, number);
        into.putInt(at + 36, shelf);
        into.putInt(at + 40, holdUs);
        into.putInt(at + 44, use.ordinal());
    }

    Lease read(DirectBuffer from, int at) {
        box = from.getLong(at);
        address = from.getLong(at + 8);
        term = from.getLong(at + 16);
        expiresUs = from.getLong(at + 24);
        number = from.getInt(at + 32);
        shelf = from.getInt(at + 36);
        holdUs = from.getInt(at + 40);
        use = USES[from.getInt(at + 44)];
        return this;
    }
}
