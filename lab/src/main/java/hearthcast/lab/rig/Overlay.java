package hearthcast.lab.rig;

import hearthcast.client.cluster.Hosts;
import hearthcast.lab.world.Attachment;
import hearthcast.transport.net.Addresses;
import java.util.concurrent.atomic.AtomicLongArray;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * The addresses that homes have in a drill. Thousands share each lane's socket, so a home's own address is made up, and
 * says which home and lane it is. A datagram carries its made-up ends in a trailer, as in a tunnel, except to and from
 * the ledger, which runs unwrapped. Thread-safe.
 */
public final class Overlay {
    public static final int TRAILER_BYTES = 2 * Long.BYTES;
    public static final int MOST_LANES = 64;
    public static final int MOST_HOMES = 10_000_000;

    private final Rig rig;
    private final Housing housing;
    /** The real address of each host's lanes, once it has been needed. */
    private final AtomicLongArray sockets;

    public Overlay(Rig rig) {
        Plan plan = rig.plan();
        this.rig = rig;
        housing = new Housing(rig.world(), plan.hosts().size(), plan.serverHosts());
        sockets = new AtomicLongArray(plan.hosts().size() * MOST_LANES);
    }

    /** A copy of the datagram, with the trailer after it. */
    public static DirectBuffer wrap(DirectBuffer datagram, int length, long from, long to) {
        UnsafeBuffer wrapped = new UnsafeBuffer(new byte[length + TRAILER_BYTES]);
        wrapped.putBytes(0, datagram, 0, length);
        wrapped.putLong(length, Attachment.pack(from));
        wrapped.putLong(length + Long.BYTES, Attachment.pack(to));
        return wrapped;
    }

    public static long from(DirectBuffer wrapped, int length) {
        return Attachment.unpack(wrapped.getLong(length - TRAILER_BYTES));
    }

    public static long to(DirectBuffer wrapped, int length) {
        return Attachment.unpack(wrapped.getLong(length - Long.BYTES));
    }

    /** Gives a home its addresses and routers. {@code lane} counts its host's lanes. */
    public Attachment attach(int home, int lane) {
        return rig.world().attach(home, home * MOST_LANES + lane);
    }

    /** The home that has this made-up address, or -1. */
    public int homeAt(long address) {
        long number = Attachment.numberAt(address);
        return number >= 0 && number / MOST_LANES < rig.world().homes() ? (int) (number / MOST_LANES) : -1;
    }

    /** The host of the home that has this made-up address. */
    public int hostOf(long address) {
        return housing.hostOf(homeAt(address));
    }

    /** Its lane there. */
    public static int laneOf(long address) {
        return Math.floorMod(Attachment.numberAt(address), MOST_LANES);
    }

    /** Says where a lane listens. Call it before its fleet reports that it is ready. */
    public void publish(int lane, long socket) {
        DrillDir.write(rig.dir().laneSocket(lane), socket);
    }

    /** The real socket behind a made-up address, or 0 if no home has that. */
    public long socketOf(long address) {
        int home = homeAt(address);
        if (home < 0) {
            return 0;
        }
        int host = housing.hostOf(home);
        int lane = laneOf(address);
        int place = host * MOST_LANES + lane;
        if (sockets.get(place) == 0) {
            Plan plan = rig.plan();
            sockets.set(
                    place,
                    plan.basePort() == Plan.ANY_PORT
                            ? DrillDir.read(rig.dir().laneSocket(lane), Long.class)
                                    .orElse(0L)
                            : Addresses.of(Hosts.resolve(plan.hosts().get(host), plan.lanePort(lane))));
        }
        return sockets.get(place);
    }
}
