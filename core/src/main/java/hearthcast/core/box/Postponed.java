package hearthcast.core.box;

import hearthcast.core.catalog.Catalog;
import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Reel;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.catalog.Title;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.FillDecoder;
import hearthcast.protocol.message.GreetDecoder;
import hearthcast.protocol.message.NoticeDecoder;
import hearthcast.protocol.message.OrderDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a shard's orders and grants for titles that the box has not heard of, while it asks for them. With a large
 * catalogue that is nearly every box that a title is first given to, so a shard could not get by with ordering another.
 */
public final class Postponed {
    private static final long PATIENCE_US = 5_000_000;
    private static final long LOOK_EVERY_US = 50_000;
    private static final int MOST_KEPT = 64;

    /** Takes a datagram whose wait is over, whether or not the title has come. */
    @FunctionalInterface
    public interface Handler {
        void onDatagram(DirectBuffer datagram, int length, long from);
    }

    private record Kept(byte[] datagram, long from, Predicate<Catalog> isKnown, long untilUs) {}

    /** The home's catalogue, which asks for each title that is read and not there. */
    private record Asking(Directory directory) implements Catalog {
        @Override
        public @Nullable Title title(int id) {
            Title title = directory.catalog().title(id);
            if (title == null) {
                directory.want(id);
            }
            return title;
        }

        @Override
        public List<Title> titles() {
            return directory.catalog().titles();
        }
    }

    private final HomeLink link;
    private final Handler handler;
    private final List<Kept> kept = new ArrayList<>(0);

    public Postponed(HomeLink link, Handler handler) {
        this.link = link;
        this.handler = handler;
    }

    /** Takes a framed datagram whose seal has not been checked, and returns whether it is genuine and has to wait. */
    public boolean keeps(Inbound inbound, DirectBuffer datagram, int length, long from) {
        if (kept.size() >= MOST_KEPT || inbound.version() != GreetDecoder.SCHEMA_VERSION) {
            return false;
        }
        Predicate<Catalog> isKnown = subject(inbound);
        if (isKnown.test(link.directory().catalog()) || !isSealed(inbound)) {
            return false;
        }
        byte[] copy = new byte[length];
        datagram.getBytes(0, copy);
        kept.add(new Kept(copy, from, isKnown, link.nowUs() + PATIENCE_US));
        var _ = isKnown.test(new Asking(link.directory()));
        link.directory().doubt();
        link.env().wakeAt(link.nowUs() + LOOK_EVERY_US);
        return true;
    }

    public void onWake() {
        for (int at = 0; at < kept.size(); at++) {
            Kept one = kept.get(at);
            if (link.nowUs() >= one.untilUs || one.isKnown.test(link.directory().catalog())) {
                kept.remove(at--);
                handler.onDatagram(new UnsafeBuffer(one.datagram), one.datagram.length, one.from);
            } else {
                link.env().wakeAt(link.nowUs() + LOOK_EVERY_US);
            }
        }
    }

    /** Tells whether a catalogue has what the message is about. */
    private static Predicate<Catalog> subject(Inbound inbound) {
        int type = inbound.type();
        if (type == GreetDecoder.TEMPLATE_ID && inbound.hasBlock(GreetDecoder.BLOCK_LENGTH)) {
            return has(inbound.read(new GreetDecoder()).permit().segment());
        } else if (type == NoticeDecoder.TEMPLATE_ID && inbound.hasBlock(NoticeDecoder.BLOCK_LENGTH)) {
            return has(inbound.read(new NoticeDecoder()).permit().segment());
        } else if (type == OrderDecoder.TEMPLATE_ID && inbound.hasBlock(OrderDecoder.BLOCK_LENGTH)) {
            return has(inbound.read(new OrderDecoder()).segment());
        } else if (type == FillDecoder.TEMPLATE_ID && inbound.hasBlock(FillDecoder.awaitedEncodingOffset())) {
            FillDecoder fill = inbound.read(new FillDecoder(), FillDecoder.awaitedEncodingOffset());
            int shelf = fill.shelf();
            int cells = fill.cells();
            return catalog -> (cells & ~Shelf.cells(shelf, catalog)) == 0;
        }
        return _ -> true;
    }

    private static Predicate<Catalog> has(long segment) {
        return catalog -> Reel.named(catalog, segment) != null;
    }

    private boolean isSealed(Inbound inbound) {
        if (inbound.type() != GreetDecoder.TEMPLATE_ID) {
            return inbound.isSealed(link.mac());
        }
        GreetDecoder greet = inbound.read(new GreetDecoder());
        Grant grant = Fields.grant(link.me().id(), greet.holder(), greet.permit());
        return inbound.isSealed(link.mac(link.mac().grantKey(grant)));
    }
}
