package hearthcast.core.scheduler;

import hearthcast.core.isp.IspTable;
import hearthcast.core.isp.Locality;
import hearthcast.core.reach.Punching;
import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.CandidatesDecoder;
import hearthcast.protocol.message.EndpointDecoder;
import hearthcast.protocol.message.EndpointEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Fields;

/** How a home can be reached: where its datagrams come from, and what it says about its router and other addresses. */
final class Candidates {
    /** How many kinds {@link #kind} tells apart. */
    static final int KINDS = 8;

    private static final int HAS_IPV6 = 4;

    long address;
    Router router = Router.PORT_RESTRICTED;
    Locality locality = Locality.UNLISTED;
    private long lan;
    private long ipv6High;
    private long ipv6Low;
    private int ipv6Port;
    private char peerPort;
    private char routerTag;
    private boolean hairpins;
    private boolean ipv6Barred;

    static Router routerOf(int kind) {
        return Router.get((short) (kind & (HAS_IPV6 - 1)));
    }

    static boolean hasIpv6(int kind) {
        return (kind & HAS_IPV6) != 0;
    }

    /**
     * IPv6 addresses are kept as numbers, since the table of handles is for those that this process talks to. Other homes
     * will send to what is claimed here, so an IPv6 address counts only within 2000::/3.
     */
    void read(CandidatesDecoder message, long sender) {
        if (message.router() == Router.NULL_VAL) {
            throw new IllegalArgumentException("no kind of router");
        }
        address = sender;
        router = message.router();
        lan = lan(message.lan(), sender);
        hairpins = message.lan().high() == Punching.HAIRPINS;
        peerPort = (char) (Address.isIpv6(sender) ? 0 : message.peerPort());
        routerTag = (char) message.routerTag();
        boolean isGlobal = message.ipv6().high() >>> (Long.SIZE - 3) == 1;
        ipv6High = isGlobal ? message.ipv6().high() : 0;
        ipv6Low = isGlobal ? message.ipv6().low() : 0;
        ipv6Port = message.ipv6().port();
        if (Address.isIpv6(sender)) {
            // Its public IPv4 address is unknown, so only a box that needs no punch can be reached that way.
            router = Router.SYMMETRIC;
            ipv6High = Address.high(sender);
            ipv6Low = Address.low(sender);
            ipv6Port = Address.port(sender);
        }
    }

    /**
     * Places the home by where its datagrams come from. The IPv6 address that it claims is only its word, but bytes would flow
     * from there. So if that has a mark which this placing would not keep, the address is not used.
     */
    void place(IspTable table) {
        locality = table.place(address);
        Locality claimed = table.hasMarks() && ipv6High != 0 ? table.placeIpv6(ipv6High, ipv6Low) : locality;
        ipv6Barred = (locality.lends() && !claimed.lends())
                || (!claimed.crosses() && (locality.crosses() || !claimed.isp().equals(locality.isp())));
    }

    /** See {@link Member#peek}. */
    long peek() {
        return address + (router == Router.OPEN ? 1 : 0);
    }

    boolean sharesIspWith(Candidates other) {
        return locality.isp().equals(other.locality.isp());
    }

    /** Whether the operator's table lets bytes pass between the two. */
    boolean mayExchangeWith(Candidates other) {
        return (locality.crosses() && other.locality.crosses()) || sharesIspWith(other);
    }

    /** For a home that is only planned for. */
    void assume(Router kind, boolean hasIpv6) {
        router = kind;
        ipv6Low = hasIpv6 ? 1 : 0;
    }

    /** 0 unless it is the sender's own, or in a private range (RFC 1918, RFC 6598). */
    private static long lan(EndpointDecoder claimed, long sender) {
        if ((claimed.high() & ~Punching.HAIRPINS) != 0 || claimed.low() >>> Integer.SIZE != 0xffff) {
            return 0;
        }
        int ip = (int) claimed.low();
        long lan = Address.of(ip, claimed.port());
        boolean isPrivate = ip >>> 24 == 10 || ip >>> 20 == 0xac1 || ip >>> 16 == 0xc0a8 || isCarriers(ip);
        return isPrivate || lan == sender ? lan : 0;
    }

    /** The router's kind, and whether the home has IPv6. */
    int kind() {
        return router.value() | ((ipv6High != 0 || ipv6Low != 0) && !ipv6Barred ? HAS_IPV6 : 0);
    }

    boolean sharesRouterWith(Candidates other) {
        return sharesNatWith(other) && Punching.shareNetwork(lan, routerTag, other.lan, other.routerTag);
    }

    /**
     * Whether bytes between the two are known to stay in one house, and so earn nothing. A router that either cannot name is no
     * evidence. Homes that sit directly on a carrier's own range have one router too, but are neighbours. Homes on the shard's
     * loopback are a trial on one machine.
     */
    boolean isOneHouseholdWith(Candidates other) {
        boolean sharePrefix = ipv6High != 0 && ipv6High == other.ipv6High;
        boolean shareRouter = routerTag != 0
                && routerTag == other.routerTag
                && sharesNatWith(other)
                && !isCarriers(Address.ipv4(lan));
        return (sharePrefix || shareRouter) && !Address.isLoopback(address);
    }

    private static boolean isCarriers(int ip) {
        return ip >>> 22 == 0x191;
    }

    private boolean sharesNatWith(Candidates other) {
        return Address.sameHost(address, other.address)
                && lan != 0
                && lan != address
                && other.lan != 0
                && other.lan != other.address;
    }

    /** Neighbours behind one NAT punch like strangers, if either has seen it turn a datagram round. */
    boolean canConnectTo(Candidates other) {
        if (!mayExchangeWith(other)) {
            return false;
        }
        return hasIpv6(kind() & other.kind())
                || sharesRouterWith(other)
                || (Punching.works(router, other.router) && (hairpins || other.hairpins || !sharesNatWith(other)));
    }

    long toPeers() {
        return peerPort == 0 ? address : Address.withPort(address, peerPort);
    }

    /** Under the box's key: ties a grant on it to the hosts that {@link #introduce} would name. */
    long veil(Mac boxMac, Candidates box, long term, int grant) {
        boolean isDual = hasIpv6(kind() & box.kind());
        return boxMac.veil(term, grant, Address.ipv4(address), isDual ? ipv6High : 0, isDual ? ipv6Low : 0);
    }

    /** Writes where {@code other} should look for this home. A private address goes only to a home behind the same router. */
    void introduce(Candidates other, EndpointEncoder first, EndpointEncoder second) {
        Fields.write(toPeers(), first);
        if (hasIpv6(kind() & other.kind()) && !Address.isIpv6(address)) {
            second.high(ipv6High).low(ipv6Low).port(ipv6Port);
        } else {
            Fields.write(sharesRouterWith(other) ? lan : 0, second);
        }
    }
}
