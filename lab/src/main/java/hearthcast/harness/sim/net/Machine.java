package hearthcast.harness.sim.net;

import hearthcast.core.Address;
import org.jspecify.annotations.Nullable;

/** Something with an address, a clock and an access link, on which one {@link Incarnation} after another runs. */
public final class Machine extends AccessLink {
    /** The region of a server that belongs to none. */
    public static final int NO_REGION = -1;

    private static final int FIRST_IPV4 = 10 << 24;
    private static final int PORT = 7000;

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

    Machine(Lane lane, int number, Kind kind, int region, double driftPpm, long downlinkBytesPerS) {
        super(downlinkBytesPerS);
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

    public long address() {
        return Address.of(FIRST_IPV4 + number, PORT);
    }

    public @Nullable Incarnation running() {
        return running;
    }

    static int numberAt(long address) {
        return Address.port(address) == PORT ? Address.ipv4(address) - FIRST_IPV4 : -1;
    }
}
