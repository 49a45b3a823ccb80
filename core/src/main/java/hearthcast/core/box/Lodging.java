package hearthcast.core.box;

import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Times;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.message.AckDecoder;
import hearthcast.protocol.message.LodgeEncoder;
import hearthcast.protocol.message.LodgedDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;

/** Keeps the box's router open to the {@link Porter} that its shard has named, and finds out whether that is still there. */
final class Lodging {
    private static final long RETRY_US = 500_000;
    private static final int TRIES = 3;

    private final HomeLink link;
    private Key key = Key.ZERO;
    private long porter;
    private long address;
    private long sentUs;
    private long dueUs = Times.NEVER;
    private int unanswered;
    private boolean isLodged;

    Lodging(HomeLink link) {
        this.link = link;
    }

    boolean isPorter(long sender) {
        return address != 0 && sender == address;
    }

    /** What a beat says. */
    long state() {
        return isLodged || address == 0 ? address : Fields.STILL_LODGING;
    }

    void onOffer(long term, AckDecoder.PorterDecoder offer) {
        if (offer.address() == 0) {
            leave();
        } else if (offer.address() != address) {
            leave();
            porter = offer.box();
            address = offer.address();
            key = link.mac().wrap(new Key(offer.key0(), offer.key1()), term, -1, porter);
            dueUs = link.nowUs();
            link.env().wakeAt(dueUs);
        }
    }

    void leave() {
        address = 0;
        dueUs = Times.NEVER;
        unanswered = 0;
        isLodged = false;
    }

    /** Takes a framed answer whose seal has not been checked. It comes again after this long. */
    void onLodged(Inbound inbound, long everyUs) {
        if (address != 0
                && inbound.isSealed(link.mac(key))
                && inbound.read(new LodgedDecoder()).stampUs() == sentUs) {
            isLodged = true;
            unanswered = 0;
            dueUs = sentUs + everyUs;
        }
    }

    void onWake() {
        long now = link.nowUs();
        if (now >= dueUs && unanswered >= TRIES) {
            leave();
        } else if (now >= dueUs) {
            sentUs = now;
            dueUs = now + (RETRY_US << unanswered++);
            LodgeEncoder lodge = link.begin(new LodgeEncoder()).ward(link.me().id());
            link.sendToPeer(address, porter, key, lodge.stampUs(now), 0);
        }
        if (dueUs != Times.NEVER) {
            link.env().wakeAt(dueUs);
        }
    }
}
