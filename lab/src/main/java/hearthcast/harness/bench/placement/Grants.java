package hearthcast.harness.bench.placement;

import hearthcast.core.auth.Grant;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Key;
import hearthcast.core.auth.Mac;
import hearthcast.core.auth.Ticket;
import hearthcast.core.catalog.SegmentKey;
import hearthcast.core.catalog.Shelf;
import hearthcast.core.wire.Inbound;
import hearthcast.wire.AnswerDecoder;
import hearthcast.wire.Router;
import org.jspecify.annotations.Nullable;

/** Checks what a holder can tell about a grant by itself, given the keys and everyone's line. One thread owns it. */
final class Grants {
    private final Fleet fleet;
    private final Mac mac = new Mac();

    Grants(Fleet fleet) {
        this.fleet = fleet;
    }

    /** What is wrong with a grant for this segment, or null. */
    @Nullable
    Count fault(Grant grant, Key wrapped, boolean isOpen, long segment) {
        if (!fleet.isBox(grant.box())) {
            return Count.WRONG_BOX;
        } else if (!isSigned(grant, wrapped)) {
            return Count.WRONG_SEAL;
        }
        Line box = Line.of(fleet.mix(), grant.box());
        if (!box.connectsTo(Line.of(fleet.mix(), grant.holder())) || (isOpen && box.router() != Router.OPEN)) {
            return Count.WRONG_PAIR;
        }
        int sequence = SegmentKey.sequence(segment);
        boolean withinShelf = grant.endSequence() <= Math.min(Shelf.runEnd(sequence), Library.SEGMENTS);
        return SegmentKey.rendition(grant.segment()) == SegmentKey.rendition(segment)
                        && grant.spans(sequence)
                        && (withinShelf || fleet.library().isLive(segment))
                ? null
                : Count.WRONG_SEGMENT;
    }

    boolean isSealed(AnswerDecoder.CentralDecoder lease, Inbound inbound, long segment) {
        int terms = Ticket.terms(lease.chunks(), inbound.epoch());
        return mac.useHomeKey(fleet.keys(), inbound.epoch(), HomeId.ORIGIN)
                && mac.seal(lease.term(), lease.number(), inbound.home(), segment, lease.expiresUs(), terms, 0)
                        == lease.seal();
    }

    private boolean isSigned(Grant grant, Key wrapped) {
        if (!mac.useHomeKey(fleet.keys(), grant.epoch(), grant.holder())) {
            return false;
        }
        Key key = mac.wrap(wrapped, grant.term(), grant.number(), grant.mint());
        return mac.useHomeKey(fleet.keys(), grant.epoch(), grant.box())
                && mac.grantKey(grant).equals(key)
                && mac.useMasterKey(fleet.keys(), grant.epoch())
                && mac.isRunMint(grant.box(), grant.term(), grant.number(), grant.holder(), grant.mint());
    }
}
