package hearthcast.lab.bench.placement;

import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.auth.Pass;
import hearthcast.protocol.message.AnswerDecoder;
import hearthcast.protocol.message.Router;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Sizes;
import org.jspecify.annotations.Nullable;

/** Checks what a holder can tell about a grant by itself, given the keys and everyone's line. One thread owns it. */
final class Grants {
    private final RegionHomes fleet;
    private final Mac mac = new Mac();

    Grants(RegionHomes fleet) {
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
        HomeLine box = HomeLine.of(fleet.mix(), grant.box());
        if (!box.connectsTo(HomeLine.of(fleet.mix(), grant.holder())) || (isOpen && box.router() != Router.OPEN)) {
            return Count.WRONG_PAIR;
        }
        if (grant.lifeUs() > Sizes.GRANT_LIFE_US) {
            return Count.WRONG_TIME;
        }
        return grant.segment() == fleet.library().reel(segment) ? null : Count.WRONG_SEGMENT;
    }

    /** Whether the box would take this veil for a tip from the holder's address. */
    boolean isVouched(Grant grant, long address, long veil) {
        HomeLine told = HomeLine.of(fleet.mix(), grant.holder()).towards(HomeLine.of(fleet.mix(), grant.box()));
        mac.useHomeKey(fleet.keys(), grant.epoch(), grant.box());
        return veil == mac.veil(grant.term(), grant.number(), Address.ipv4(address), told.ipv6High(), told.ipv6Low());
    }

    boolean isSigned(AnswerDecoder.PassDecoder field, Inbound inbound) {
        Pass pass = new Pass(inbound.home(), inbound.epoch(), field.standing(), field.expiresUs());
        mac.useHomeKey(fleet.keys(), pass.epoch(), pass.holder());
        Key key = mac.wrap(new Key(field.key0(), field.key1()), pass.expiresUs(), 0, pass.standing());
        return mac.useHomeKey(fleet.keys(), pass.epoch(), HomeId.ORIGIN)
                && mac.passKey(pass).equals(key);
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
