package hearthcast.core.origin;

import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.Node;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Title;
import hearthcast.core.catalog.Track;
import hearthcast.core.transfer.Chunks;
import hearthcast.core.transfer.Honoured;
import hearthcast.core.transfer.Source;
import hearthcast.core.wire.Inbound;
import hearthcast.core.wire.ServerLink;
import hearthcast.core.wire.Sizes;
import hearthcast.wire.HelloDecoder;
import hearthcast.wire.PublishedEncoder;
import hearthcast.wire.ShareEncoder;
import hearthcast.wire.WantDecoder;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/**
 * Lends shards shares of the cap, honours the leases that they grant from them, and announces live segments.
 *
 * <p>The shares only make refusals early and cheap. The cap itself is kept by the {@link EgressLimiter}.
 */
public final class Origin implements Node, Source {
    private static final long TICK_US = 100_000;
    private static final long REPEAT_EDGES_US = 500_000;
    private static final int EDGES_PER_DATAGRAM = 160;
    private static final long UNLISTED_US = 60_000_000;

    /** A transfer that would wait longer than this is turned away, so that its holder can still try elsewhere. */
    private static final long MOST_BACKLOG_US = 1_500_000;

    private record Edge(long segment, long publishedUs) {}

    private final Env env;
    private final Directory directory;
    private final EgressLimiter limiter;
    private final ServerLink link;
    private final Mac mac = new Mac();
    private final Counters<OriginCounter> counters = new Counters<>(OriginCounter.class);
    private final Shares shares = new Shares();
    private final long term;
    private final Map<Integer, Edge> edges = new TreeMap<>();
    private final PriorityQueue<Honoured> byExpiry = new PriorityQueue<>(
            Comparator.comparingLong(upload -> upload.ticket().expiresUs()));
    private final LongHashSet honoured = new LongHashSet();
    private long busyUntilUs;
    private long repeatEdgesUs;
    private boolean lending = true;
    private long ableBytesPerS = Long.MAX_VALUE;

    public Origin(Env env, Supplier<Keyring> keys, Directory directory, EgressLimiter limiter) {
        this.env = env;
        this.directory = directory;
        this.limiter = limiter;
        this.link = new ServerLink(env, keys);
        this.term = env.random().nextLong();
    }

    public Counters<OriginCounter> counters() {
        return counters;
    }

    /** While this is false, shards get shares of nothing, and so send their viewers to other origins. */
    public void lend(boolean on) {
        lending = on;
    }

    /** The most that the machine can send for now. Shards are lent no more, so that they refuse what it could not finish. */
    public void canSend(long bytesPerS) {
        ableBytesPerS = bytesPerS;
    }

    /** A live title has a new segment. */
    public void onPublished(long segment) {
        announce(List.of(edges.merge(
                SegmentKey.rendition(segment),
                new Edge(segment, env.nowUs()),
                (old, next) -> next.segment > old.segment ? next : old)));
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        boolean open = link.open(datagram, length, from);
        Inbound inbound = link.inbound();
        if (open && inbound.home() == HomeId.SERVER && inbound.type() == WantDecoder.TEMPLATE_ID) {
            onWant(inbound.read(new WantDecoder()));
        } else if (open
                && inbound.type() == HelloDecoder.TEMPLATE_ID
                && inbound.hasBlock(HelloDecoder.BLOCK_LENGTH)
                && length >= Sizes.HELLO_BYTES) {
            // A home whose region has one shard needs a second opinion on its address.
            link.welcome(inbound.read(new HelloDecoder()), 0, 0);
        } else {
            counters.increment(OriginCounter.DATAGRAMS_REFUSED);
        }
    }

    private void onWant(WantDecoder want) {
        long now = env.nowUs();
        Region region = directory.topology().regions().stream()
                .filter(candidate -> candidate.shards().contains(want.shard()))
                .findFirst()
                .orElse(null);
        if (region == null) {
            counters.increment(OriginCounter.DATAGRAMS_REFUSED);
            return;
        }
        long wholeBytesPerS = Math.min(limiter.bytesPerS(), ableBytesPerS);
        long bytesPerS = shares.lend(want.shard(), want.bytesPerS(), lending ? wholeBytesPerS : 0, now);
        link.sendToServer(
                want.shard(),
                link.begin(new ShareEncoder())
                        .stampUs(want.stampUs())
                        .term(term)
                        .originClockUs(now)
                        .bytesPerS(bytesPerS)
                        .capBytesPerS(wholeBytesPerS)
                        .origin(want.origin())
                        .down(shares.silent(region.shards()))
                        .backlogUs((int) Math.max(0, busyUntilUs - now)));
    }

    @Override
    public void onWake() {
        long now = env.nowUs();
        while (!byExpiry.isEmpty() && byExpiry.element().ticket().expiresUs() <= now) {
            Honoured upload = byExpiry.remove();
            honoured.remove(upload.ticket().seal());
            if (upload.cutOff()) {
                counters.increment(OriginCounter.UPLOADS_CUT_OFF);
            }
        }
        shares.forgetSilent(now);
        if (now >= repeatEdgesUs) {
            repeatEdgesUs = now + REPEAT_EDGES_US;
            edges.values().removeIf(edge -> isOver(edge, now));
            announce(List.copyOf(edges.values()));
        }
        env.wakeAt(now + TICK_US);
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        return mac.useHomeKey(link.keyring(), presented.epoch(), HomeId.ORIGIN) && presented.isSealed(mac)
                ? new Secret(mac.secret(presented.seal()), 0)
                : null;
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        long now = env.nowUs();
        Track track = directory.catalog().track(ticket.segment());

        if (!ticket.isCentral()
                || !ticket.covers(first, end)
                || !mac.useHomeKey(link.keyring(), ticket.epoch(), HomeId.ORIGIN)
                || !ticket.isSealed(mac)) {
            return turnAway(OriginCounter.LEASES_FORGED);
        }
        if (track == null
                || link.keyring().isRevoked(ticket.holder())
                || ticket.term() != term
                || now >= ticket.expiresUs()
                || honoured.contains(ticket.seal())) {
            return turnAway(OriginCounter.LEASES_STALE);
        }
        if (busyUntilUs - now > MOST_BACKLOG_US || limiter.bytesPerS() == 0) {
            return turnAway(OriginCounter.LEASES_OVER_BACKLOG);
        }
        long bytes = (long) track.segmentBytes() * (end - first) / Chunks.COUNT;
        busyUntilUs = Math.max(busyUntilUs, now) + bytes * 1_000_000 / limiter.bytesPerS();
        counters.increment(OriginCounter.UPLOADS);
        Honoured upload = new Honoured(ticket, cutOff);
        honoured.add(ticket.seal());
        byExpiry.add(upload);
        return upload;
    }

    private @Nullable Upload turnAway(OriginCounter why) {
        counters.increment(why);
        return null;
    }

    /** A title that is not in the catalogue may only not have reached this origin yet, so it is kept for a while. */
    private boolean isOver(Edge edge, long nowUs) {
        Title title = directory.catalog().title(SegmentKey.title(edge.segment));
        return title == null ? nowUs - edge.publishedUs > UNLISTED_US : !title.live();
    }

    private void announce(List<Edge> segments) {
        for (int at = 0; at < segments.size(); at += EDGES_PER_DATAGRAM) {
            List<Edge> page = segments.subList(at, Math.min(segments.size(), at + EDGES_PER_DATAGRAM));
            PublishedEncoder published = link.begin(new PublishedEncoder());
            PublishedEncoder.EdgesEncoder group = published.edgesCount(page.size());
            page.forEach(edge -> group.next().segment(edge.segment));
            shares.shards().forEach(shard -> link.sendToServer(shard, published));
        }
    }
}
