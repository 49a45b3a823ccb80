package hearthcast.core;

import hearthcast.core.auth.Credentials;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Ticket;
import hearthcast.core.box.BoxAgent;
import hearthcast.core.box.Cache;
import hearthcast.core.box.Offer;
import hearthcast.core.catalog.Directory;
import hearthcast.core.ledger.ReceiptStore;
import hearthcast.core.predict.UptimeHistory;
import hearthcast.core.transfer.Source;
import hearthcast.core.transfer.Transport;
import hearthcast.core.viewer.Fetcher;
import hearthcast.core.viewer.Requester;
import hearthcast.core.viewer.Viewer;
import hearthcast.core.wire.HomeLink;
import hearthcast.core.wire.Inbound;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** Everything that runs in one household: a viewer, and usually a box. Its host calls it from one thread. */
public final class Home implements Node, Viewer, Source {
    private static final ThreadLocal<Inbound> INBOUND = ThreadLocal.withInitial(Inbound::new);

    private final HomeLink link;
    private final Fetcher fetcher;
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
        this.fetcher = new Fetcher(link, transport);
        this.box = box == null ? null : new BoxAgent(link, fetcher, box);
    }

    @Override
    public void onDatagram(DirectBuffer datagram, int length, long from) {
        Inbound inbound = INBOUND.get();
        boolean understood = inbound.open(datagram, length, link.me(), link.mac())
                && (fetcher.onMessage(inbound) || (box != null && box.onMessage(inbound)));
        if (!understood) {
            link.counters().increment(HomeCounter.DATAGRAMS_REFUSED);
        }
    }

    @Override
    public void onWake() {
        fetcher.onWake();
        if (box != null) {
            box.onWake();
        }
    }

    @Override
    public void request(long segment, int timeUs, boolean startup, boolean mayDowngrade, Requester requester) {
        fetcher.request(segment, timeUs, startup, mayDowngrade, requester);
    }

    @Override
    public @Nullable Secret secret(Ticket presented) {
        return box != null && presented.isSealed(link.mac()) ? new Secret(Key.ZERO, 0) : null;
    }

    @Override
    public @Nullable Upload open(Ticket ticket, int first, int end, Runnable cutOff) {
        return box == null ? null : box.open(ticket, first, end, cutOff);
    }

    /** Changes what the box lends. The change takes effect when the current term ends. */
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

    /** The newest segment of a live rendition that any answer has mentioned, or -1. */
    public int liveEdge(int rendition) {
        return fetcher.liveEdge(rendition);
    }

    public Counters<HomeCounter> counters() {
        return link.counters();
    }
}
