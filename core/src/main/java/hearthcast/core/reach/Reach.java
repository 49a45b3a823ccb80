package hearthcast.core.reach;

import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Address;
import hearthcast.protocol.Backoff;
import hearthcast.protocol.Env;
import hearthcast.protocol.message.CandidatesEncoder;
import hearthcast.protocol.message.HelloEncoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.TipEncoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Sizes;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Learns what kind of router the home is behind, by greeting two servers at once, as in RFC 5780. If they see different
 * addresses the router is symmetric. If an answer from another port of the first gets in, it does not filter by port. A
 * lost datagram makes the router look stricter than it is, which costs choice but no connection.
 */
public final class Reach {
    private static final long FIRST_RETRY_US = 1_000_000;
    private static final int MOST_DOUBLINGS = 6;

    /** A device may move to another network. */
    private static final long AGAIN_US = 3_600_000_000L;

    /** Looking costs little, and a home wakes far more often than this. */
    private static final long LOOK_EVERY_US = 1_000_000;

    /** What the host says of its own place in the network. */
    public record Site(List<Long> addresses, int routerTag, boolean hairpins) {}

    private final HomeLink link;
    private final PeerPort peerPort;
    private final QueueProbe queue = new QueueProbe(server -> hello(server, false));
    private volatile Router router;
    private long dueUs;
    private long greetedUs = -1;
    private int attempts;
    private long seen;
    private long seenBy;
    private boolean openAside;
    private boolean hasStrayed;
    private @Nullable Site site;
    private long lookUs;

    public Reach(HomeLink link, long delayUs) {
        this(link, delayUs, Router.PORT_RESTRICTED);
    }

    /** @param assumed stands until the home has learned better */
    public Reach(HomeLink link, long delayUs, Router assumed) {
        this.router = assumed;
        this.link = link;
        this.peerPort = new PeerPort(link, server -> hello(server, false));
        this.dueUs = link.nowUs() + delayUs;
    }

    /** When it next greets. */
    public long dueUs() {
        return dueUs;
    }

    public Router router() {
        return router;
    }

    /** The public port that other homes should send to, or 0 for the one that the shard sees. */
    public int peerPort() {
        return peerPort.port();
    }

    /** As it was at most a second ago. A home that finds itself on another network greets again, to learn its router. */
    public Site site() {
        if (site == null || link.nowUs() >= lookUs) {
            Env env = link.env();
            Site now = new Site(env.ownAddresses(), env.routerTag(), env.hairpins());
            if (site != null && (!now.addresses.equals(site.addresses) || now.routerTag != site.routerTag)) {
                queue.onMoved();
                dueUs = Math.min(dueUs, link.nowUs());
                env.wakeAt(dueUs);
            }
            site = now;
            lookUs = link.nowUs() + LOOK_EVERY_US;
        }
        return site;
    }

    /**
     * How long the home leaves a peer to open its routers, unless it hears from it sooner. {@link PeerPort} mends a lost race,
     * but not between two bare routers, where each new port costs the other home its own. So a home waits longer if its
     * router may be bare: its port has strayed before, or it is behind a second router, such as a provider's modem. Any
     * other peer speaks first, so only a pair of such homes waits that long.
     */
    public long openingUs() {
        boolean mayBeBare =
                router == Router.PORT_RESTRICTED && (hasStrayed || link.env().isNested());
        return mayBeBare ? Punching.PATIENT_OPENING_US : Punching.OPENING_US;
    }

    /** A home that this shard introduced was never heard from. Call it on both sides of a punch. */
    public void onUnanswered(long shard) {
        if (router == Router.PORT_RESTRICTED) {
            peerPort.onUnanswered(shard);
        }
    }

    public void write(CandidatesEncoder into) {
        Site own = site();
        long lan = 0;
        long ipv6 = 0;
        for (long address : own.addresses) {
            if (Address.isIpv6(address)) {
                ipv6 = address;
            } else {
                lan = address;
            }
        }
        into.peerPort(peerPort.port()).routerTag(own.routerTag);
        Fields.write(lan, into.router(router).lan());
        into.lan().high(own.hairpins ? Punching.HAIRPINS : 0);
        Fields.write(ipv6, into.ipv6());
    }

    /** The part of the same that a tip needs. {@code isDual} is whether the box has IPv6 too. */
    public void write(TipEncoder into, boolean isDual) {
        long ipv6 = 0;
        for (long address : site().addresses) {
            ipv6 = isDual && Address.isIpv6(address) ? address : ipv6;
        }
        Fields.write(ipv6, into.peerPort(peerPort.port()).ipv6());
    }

    public void hello(long server, boolean aside) {
        HelloEncoder hello =
                link.begin(new HelloEncoder()).clockUs(link.nowUs()).server(server);
        link.sendPadded(server, hello.aside((short) (aside ? 1 : 0)), Sizes.HELLO_BYTES);
    }

    /** A shard and an origin are seldom slow together. */
    public void measureQueue(LongConsumer queueUs) {
        List<Long> origins = link.directory().topology().origins();
        if (!origins.isEmpty()) {
            long origin = origins.get(link.env().random().nextInt(origins.size()));
            queue.begin(link.shard(link.me().id(), 0), origin, queueUs, link.nowUs());
        }
    }

    public void onWake() {
        long now = link.nowUs();
        if (now >= dueUs) {
            long first = link.shard(link.me().id(), attempts);
            long second = link.shard(link.me().id(), attempts + 1);
            List<Long> origins = link.directory().topology().origins();
            if (attempts == 0) {
                queue.beginPeriod();
            }
            greetedUs = now;
            seen = 0;
            openAside = false;
            hello(first, true);
            if (second != first || !origins.isEmpty()) {
                hello(second != first ? second : origins.get(attempts % origins.size()), false);
            }
            dueUs = now
                    + Backoff.jittered(
                            FIRST_RETRY_US,
                            Math.min(attempts++, MOST_DOUBLINGS),
                            link.env().random());
        }
        link.env().wakeAt(Math.min(dueUs, peerPort.onWake(now)));
    }

    public void onWelcome(WelcomeDecoder welcome) {
        long address = Fields.address(welcome.seen());
        link.env().onSeenAs(address);
        queue.onWelcome(welcome.server(), welcome.clockUs(), link.nowUs());
        if (peerPort.onWelcome(welcome.server(), welcome.clockUs(), address)) {
            onChecked(address);
        }
        // The two greetings leave within a moment of each other.
        if (greetedUs < 0 || welcome.clockUs() < greetedUs || welcome.clockUs() > greetedUs + FIRST_RETRY_US / 4) {
            return;
        }
        openAside |= welcome.aside() != 0;
        boolean second = seen != 0 && welcome.server() != seenBy;
        if (second && address != seen && Address.isIpv6(address) == Address.isIpv6(seen)) {
            router = Router.SYMMETRIC;
            greetedUs = -1;
        } else if (openAside) {
            router = link.env().ownAddresses().contains(address) ? Router.OPEN : Router.RESTRICTED;
        } else if (second) {
            router = Router.PORT_RESTRICTED;
        }
        if (second) {
            attempts = 0;
            dueUs = link.nowUs() + AGAIN_US;
        }
        seen = address;
        seenBy = welcome.server();
        if (router != Router.PORT_RESTRICTED) {
            peerPort.forget();
        }
    }

    /** A router whose port has strayed would look symmetric. One with a new address may really be another. */
    private void onChecked(long address) {
        if (peerPort.port() != 0) {
            hasStrayed = true;
            dueUs = link.nowUs() + (Address.sameHost(address, seen) ? AGAIN_US : 0);
        }
    }
}
