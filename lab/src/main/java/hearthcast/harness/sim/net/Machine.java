package hearthcast.harness.sim.net;

import hearthcast.core.Address;
import hearthcast.harness.world.DatagramBudget;
import hearthcast.harness.world.Router;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Something with an address, a clock and an access link, on which one {@link Incarnation} after another runs. */
public final class Machine extends AccessLink {
    /** The region of a server that belongs to none. */
    public static final int NO_REGION = -1;

    /** Each machine has two public addresses from here on, between which its router may move. */
    private static final int FIRST_IPV4 = 11 << 24;

    private static final int PRIVATE_IPV4 = 192 << 24 | 168 << 16 | 1 << 8 | 2;
    private static final long IPV6_PREFIX = 0x2001_0db8_0000_0000L;
    private static final int PORT = 7000;
    private static final int OTHER_PORT = 7001;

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

    /** Only a scheduler's machine has one. */
    @Nullable
    DatagramBudget budget;

    private @Nullable Router router;
    private @Nullable Router firewall;

    Machine(Lane lane, int number, Kind kind, int region, double driftPpm, double downlinkBytesPerS, double lineShare) {
        super(downlinkBytesPerS, lineShare);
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
        return ipv4(PORT);
    }

    public @Nullable Incarnation running() {
        return running;
    }

    /** The home's router forgets everything, which breaks its transfers. An open home has none. */
    public void rebind() {
        if (router != null) {
            router.rebind();
            if (firewall != null) {
                firewall.rebind();
            }
            severTransfers();
        }
    }

    /** The machine whose host this is, whatever the port; or a number that no machine has. */
    static long numberAt(long address) {
        if (Address.isIpv6(address)) {
            return Address.high(address) == IPV6_PREFIX ? Address.low(address) : -1;
        }
        return (Integer.toUnsignedLong(Address.ipv4(address)) - FIRST_IPV4) >> 1;
    }

    void putBehind(@Nullable Router ipv4, @Nullable Router ipv6) {
        router = ipv4;
        firewall = ipv6;
    }

    List<Long> ownAddresses() {
        long ipv4 = router == null ? address() : Address.of(PRIVATE_IPV4 + number % 200, PORT);
        return hasIpv6() ? List.of(ipv4, ipv6(PORT)) : List.of(ipv4);
    }

    /** A packet leaves through the router. Returns the address that it then comes from, or 0 if there is no route. */
    long send(long to, boolean aside) {
        keepMappings();
        int port = aside ? OTHER_PORT : PORT;
        if (!Address.isIpv6(to)) {
            return ipv4(router == null ? port : router.send(to, lane.nowUs()));
        }
        if (firewall != null) {
            firewall.send(to, lane.nowUs());
        }
        return hasIpv6() ? ipv6(port) : 0;
    }

    /** Whether a packet that arrives now gets as far as the socket. */
    boolean letsIn(long from, long to) {
        keepMappings();
        if (Address.isIpv6(to)) {
            return Address.port(to) == PORT
                    && (firewall == null ? hasIpv6() : firewall.portFor(from, lane.nowUs()) != Router.CLOSED);
        }
        int port = router == null ? PORT : router.portFor(from, lane.nowUs());
        return port != Router.CLOSED && to == ipv4(port);
    }

    @Override
    void keepMapping(long peer) {
        Router passed = Address.isIpv6(peer) ? firewall : router;
        if (passed != null) {
            passed.keepAlive(peer, lane.nowUs());
        }
    }

    private boolean hasIpv6() {
        return firewall != null || !kind.isHome();
    }

    private long ipv4(int port) {
        return Address.of(FIRST_IPV4 + 2 * number + (router != null && router.hasMoved() ? 1 : 0), port);
    }

    private long ipv6(int port) {
        return Address.of(IPV6_PREFIX, number, port);
    }
}
