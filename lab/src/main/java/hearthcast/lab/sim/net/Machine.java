package hearthcast.lab.sim.net;

import hearthcast.lab.world.Attachment;
import hearthcast.lab.world.DatagramBudget;
import hearthcast.lab.world.LateLine;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something with an address, a clock and an access link, on which one {@link Incarnation} after another runs. */
public final class Machine extends AccessLink {
    /** The region of a server that belongs to none. */
    public static final int NO_REGION = -1;

    public enum Kind {
        BOX,
        VIEWER,
        ORIGIN,
        SERVER;

        public boolean isHome() {
            return this == BOX || this == VIEWER;
        }
    }

    final Lane lane;
    final int number;
    final Kind kind;
    final int region;
    final double driftPpm;

    @Nullable
    Incarnation running;

    /** Only a scheduler's machine has one, and an origin's, for its link. */
    @Nullable
    DatagramBudget budget;

    @Nullable
    LateLine lateLine;

    /** Only an origin's machine has one, from its first start. */
    @Nullable
    OriginPacer pacer;

    /** The rates to which faults hold an origin's transfers, in bytes a second. */
    final List<Long> thinLines = new ArrayList<>(0);

    /** The most uploads that may move at once, whatever the core says. */
    int slots;

    private final Attachment attachment;

    Machine(
            Lane lane,
            int number,
            Kind kind,
            int region,
            double driftPpm,
            double downlinkBytesPerS,
            double lineShare,
            Attachment attachment) {
        super(downlinkBytesPerS, lineShare);
        this.attachment = attachment;
        this.lane = lane;
        this.number = number;
        this.kind = kind;
        this.region = region;
        this.driftPpm = driftPpm;
    }

    /** Counts machines from 0 in the order that they were added. */
    public int number() {
        return number;
    }

    public Lane lane() {
        return lane;
    }

    public Kind kind() {
        return kind;
    }

    /** Where a server or an open home is reached. */
    public long address() {
        return attachment.address();
    }

    public @Nullable Incarnation running() {
        return running;
    }

    /** The household has lent this many slots. A fall is left to the record's check, since leases outlast it. */
    public void lend(int lent) {
        slots = Math.max(slots, lent);
    }

    /** The home's router forgets everything, which breaks its transfers. An open home has none. */
    public void rebind() {
        if (attachment.rebind()) {
            severTransfers();
        }
    }

    /** How long so many packets wait on a home's line, or {@link DatagramBudget#DROPPED}. Call it on its lane. */
    long lateUs(int packets) {
        return lateLine == null ? 0 : lateLine.waitUs(packets, lane.nowUs());
    }

    List<Long> ownAddresses() {
        return attachment.ownAddresses();
    }

    /** A packet leaves through the router. Returns the address that it then comes from, or 0 if there is no route. */
    long send(long to) {
        keepMappings();
        return attachment.send(to, lane.nowUs());
    }

    boolean letsIn(long from, long to) {
        keepMappings();
        return attachment.letsIn(from, to, lane.nowUs());
    }

    @Override
    void keepMapping(long peer) {
        attachment.keepAlive(peer, lane.nowUs());
    }
}
