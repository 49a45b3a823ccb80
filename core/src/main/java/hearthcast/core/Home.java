package hearthcast.core;

import hearthcast.core.box.BoxAgent;
import hearthcast.core.box.Cache;
import hearthcast.core.box.Offer;
import hearthcast.core.box.Postponed;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.ledger.ReceiptStore;
import hearthcast.core.link.HomeLink;
import hearthcast.core.pool.Asker;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.reach.Reach;
import hearthcast.core.reach.Tips;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Node;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Ticket;
import hearthcast.protocol.message.FeedDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.HaveDecoder;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.message.LodgeDecoder;
import hearthcast.protocol.message.LodgedDecoder;
import hearthcast.protocol.message.NoticeEncoder;
import hearthcast.protocol.message.PunchDecoder;
import hearthcast.protocol.message.ResideDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.message.SubscribeDecoder;
import hearthcast.protocol.message.TipDecoder;
import hearthcast.protocol.message.WelcomeDecoder;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transport;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import java.util.function.LongConsumer;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Everything that runs in one household: a viewer, and usually a box. Its host calls it from one thread. */
public final class Home implements Node, Viewer, Source {
    private static final ThreadLocal<Inbound> INBOUND = ThreadLocal.withInitial(Inbound::new);

    private final HomeLink link;
    private final Reach reach;
    private final Asker asker;
    private final Fetcher fetcher;
    private final Postponed postponed;
    private final @Nullable BoxAgent box;

    /** What a box offers, and what it keeps on disk. */
    public record Box(Offer offer, Cache cache, UptimeHistory history, ReceiptStore receipts) {}

    public Home(
            Env env,
            Credentials me,
            Directory directory,
            Transport transport,
            Tuning tuning,
            Witness witness,
            @Nullable Box box) {
        this.link = new HomeLink(env, me, directory, tuning, witness, new Counters<>(HomeCounter.class));
        // Homes often start together, as after a power cut. A box has a lease's length to wait in any case.
        this.reach = new Reach(
                link, env.random().nextLong(box == null ? tuning.maxLeaseUs() / 8 + 1 : 2L * tuning.maxLeaseUs()));
        this.asker = new Asker(link, reach);
        this.fetcher = new Fetcher(link, asker, transport);
        this.box = box == null
                ? null
                : new BoxAgent(link, reach, asker, transport, box.offer(), box.cache(), box.history(), box.receipts());
        this.postponed = new Postponed(link, (datagram, length, from) -> take(datagram, length, from, false));
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        take(datagram, length, from, box != null);
    }

    private void take(DirectBuffer datagram, int length, long from, boolean mayWait) {
        Inbound inbound = INBOUND.get();
        // A single byte only opens its sender's router, and arrives where that is near.
        if (length > 1 && !(inbound.frame(datagram, length) && isTaken(inbound, datagram, length, from, mayWait))) {
            link.counters().increment(HomeCounter.DATAGRAMS_REFUSED);
        }
    }

    private boolean isTaken(Inbound inbound, DirectBuffer datagram, int length, long from, boolean mayWait) {
        boolean isOwn = inbound.home() == link.me().id();
        if (inbound.type() == TipDecoder.TEMPLATE_ID) {
            return box != null
                    && (isOwn
                            ? onTip(inbound, Tips.stampOf(datagram, length), from)
                            : box.passOn(inbound.home(), datagram, length, from));
        }
        return isOwn
                ? (mayWait && postponed.keeps(inbound, datagram, length, from)) || isGenuine(inbound, length, from)
                : box != null && box.onFormerMessage(inbound);
    }

    /** Turns a tip into the notice that it stands for, which may have to wait for its title like any other. */
    private boolean onTip(Inbound inbound, long holder, long porter) {
        Outbound outbound = new Outbound();
        NoticeEncoder notice = outbound.begin(new NoticeEncoder());
        if (Tips.open(inbound, link.mac(), holder, notice) == null) {
            return false;
        }
        take(
                outbound.datagram(),
                outbound.seal(notice, link.me().id(), link.me().epoch(), link.mac(), 0),
                porter,
                true);
        return true;
    }

    /** Other homes seal with a grant's key, which the part that they address looks up. Servers seal with this home's. */
    private boolean isGenuine(Inbound inbound, int length, long from) {
        if (inbound.version() != GreetDecoder.SCHEMA_VERSION && inbound.type() >= HelloDecoder.TEMPLATE_ID) {
            return false;
        } else if (inbound.type() == GreetDecoder.TEMPLATE_ID) {
            return box != null && inbound.hasBlock(GreetDecoder.BLOCK_LENGTH) && box.onGreet(inbound, length, from);
        } else if (inbound.type() == PunchDecoder.TEMPLATE_ID
                || inbound.type() == HaveDecoder.TEMPLATE_ID
                || inbound.type() == FeedDecoder.TEMPLATE_ID
                || inbound.type() == SubscribeDecoder.TEMPLATE_ID) {
            return onPeerMessage(inbound, from);
        } else if (inbound.type() == LodgeDecoder.TEMPLATE_ID || inbound.type() == LodgedDecoder.TEMPLATE_ID) {
            return box != null && box.onLodging(inbound, from);
        } else if (!inbound.isSealed(link.mac())) {
            return false;
        } else if (inbound.type() == ResideDecoder.TEMPLATE_ID) {
            link.residence().onTold(inbound.read(new ResideDecoder()).region(), link.nowUs());
            return true;
        } else if (inbound.type() == WelcomeDecoder.TEMPLATE_ID) {
            WelcomeDecoder welcome = inbound.read(new WelcomeDecoder());
            reach.onWelcome(welcome);
            if (box != null) {
                box.onWelcome(welcome);
            }
            return true;
        }
        return asker.onMessage(inbound) || (box != null && box.onMessage(inbound, from));
    }

    /** One that is for no pool may have overtaken its answer, or be for a pool just left, so only nonsense counts as refused. */
    private boolean onPeerMessage(Inbound inbound, long from) {
        try {
            if (inbound.type() == SubscribeDecoder.TEMPLATE_ID) {
                return box != null && box.onSubscribe(inbound);
            } else if (!fetcher.onPeerMessage(inbound, from) && box != null) {
                box.onPeerMessage(inbound, from);
            }
            return true;
        } catch (IndexOutOfBoundsException _) {
            return false;
        }
    }

    @Override
    public void onWake() {
        reach.onWake();
        fetcher.onWake();
        if (box != null) {
            postponed.onWake();
            box.onWake();
        }
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        fetcher.request(segment, timeUs, startup, mayDowngrade, requester);
    }

    @Override
    public void requestNewest(long from, int timeUs, Requester requester) {
        fetcher.requestNewest(from, timeUs, requester);
    }

    @Override
    public void readAhead(int durationUs) {
        fetcher.readAhead(durationUs);
    }

    @Override
    public void prepare(long segment) {
        fetcher.prepare(segment);
    }

    @Override
    public void followsSlowly(long segment) {
        fetcher.followsSlowly(segment);
    }

    @Override
    public void onPlayedFromCache(long segment) {
        fetcher.onPlayedFromCache(segment);
    }

    @Override
    public void abandon(long segment) {
        fetcher.abandon(segment);
    }

    @Override
    public int outlook(long segment) {
        return fetcher.outlook(segment);
    }

    @Override
    public long unplayedBytes() {
        return fetcher.unplayedBytes();
    }

    @Override
    public void measureQueue(LongConsumer queueUs) {
        reach.measureQueue(queueUs);
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        return box == null ? null : box.secret(presented);
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        return box == null ? null : box.open(ticket, first, end, cutOff);
    }

    /** Changes what the box offers. Fewer slots take effect as leases end. */
    public void advertise(Offer offer) {
        if (box != null) {
            box.advertise(offer);
        }
    }

    /** The cache found this segment damaged, or could not write it. The box stops offering it. */
    public void onLost(long segment) {
        if (box != null) {
            box.onLost(segment);
        }
    }

    /** The newest segment of a live rendition that was played or that any answer has mentioned, or -1. */
    public int liveEdge(int rendition) {
        return asker.liveEdge(rendition);
    }

    /** See {@link Asker#newestForUs}. */
    public long newestForUs(long segment) {
        return asker.newestForUs(segment);
    }

    /** This live segment exists, by its publisher's word. */
    public void onPublished(long segment) {
        asker.onPublished(SegmentKey.rendition(segment), SegmentKey.sequence(segment), 0);
    }

    /** What the home has learned about its router. From any thread. */
    public Router router() {
        return reach.router();
    }

    /** Whether it lends nothing because another box lends under its id. Any thread may ask. */
    public boolean hasTwin() {
        return box != null && box.hasTwin();
    }

    /** The one whose shards it turns to. */
    public Region region() {
        return link.ownRegion();
    }

    public Counters<HomeCounter> counters() {
        return link.counters();
    }
}
