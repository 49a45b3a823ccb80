package hearthcast.core.reach;

import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.NoticeEncoder;
import hearthcast.protocol.message.TipDecoder;
import hearthcast.protocol.wire.Fields;
import hearthcast.protocol.wire.Inbound;
import hearthcast.protocol.wire.Outbound;
import java.nio.ByteOrder;
import org.agrona.DirectBuffer;
import org.agrona.MutableDirectBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A <em>tip</em> is a notice that the grant's holder carries, so that the shard need not send one. It goes to the box's
 * <em>porter</em>, a box that anyone can reach, or failing that to the shard. See journal/porters.md.
 *
 * <p>Its segment is under a {@link Mac#veil}, which depends on the box's key and on the holder's hosts as the shard knows them. So the
 * porter cannot tell what is watched. From any other host the segment comes out wrong, and with it the key that seals the tip.
 */
public final class Tips {
    /** A tip ends, after its seal, with room for its porter to write where it came from. */
    public static final int BYTES = Outbound.OVERHEAD_BYTES + TipDecoder.BLOCK_LENGTH + Long.BYTES;

    /** A porter passes on nothing longer. It leaves a later release room for more fields. */
    public static final int MOST_BYTES = 2 * BYTES;

    private Tips() {}

    public static void stamp(MutableDirectBuffer tip, int length, long sender) {
        tip.putLong(length - Long.BYTES, sender, ByteOrder.LITTLE_ENDIAN);
    }

    public static long stampOf(DirectBuffer tip, int length) {
        return tip.getLong(length - Long.BYTES, ByteOrder.LITTLE_ENDIAN);
    }

    /**
     * Checks a framed tip, and writes the notice that it stands for. Returns its grant, or null unless a shard has vouched for it.
     *
     * @param boxMac using the key of the box that it is for
     * @param sender where the holder sent it from
     */
    public static @Nullable Grant open(Inbound inbound, Mac boxMac, long sender, NoticeEncoder into) {
        if (sender <= 0 || Address.isIpv6(sender) || !inbound.hasBlock(TipDecoder.BLOCK_LENGTH)) {
            return null;
        }
        TipDecoder tip = inbound.read(new TipDecoder());
        long high = tip.ipv6().high();
        long low = tip.ipv6().low();
        Grant veiled = Fields.grant(inbound.home(), tip.holder(), tip.permit());
        Grant grant = veiled.veiled(boxMac.veil(veiled.term(), veiled.number(), Address.ipv4(sender), high, low));
        if (!inbound.isSealed(new Mac().use(boxMac.grantKey(grant)))) {
            return null;
        }
        Fields.write(grant, into.holder(grant.holder()).permit());
        Fields.write(tip.peerPort() == 0 ? sender : Address.withPort(sender, tip.peerPort()), into.address());
        into.alternate().high(high).low(low).port(tip.ipv6().port());
        return grant;
    }
}
