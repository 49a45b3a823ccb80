package hearthcast.protocol.wire;

import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.EndpointDecoder;
import hearthcast.protocol.message.EndpointEncoder;
import hearthcast.protocol.message.PermitDecoder;
import hearthcast.protocol.message.PermitEncoder;

/** Reads and writes the composite fields that several messages share. */
public final class Fields {
    /** The bits of a grant's {@code open} field. */
    public static final int NEEDS_NO_PUNCH = 1;

    public static final int OUTSIDER = 2;
    public static final int SCARCE = 4;

    private Fields() {}

    public static long address(EndpointDecoder from) {
        return Address.of(from.high(), from.low(), from.port());
    }

    public static void write(long address, EndpointEncoder into) {
        if (address == 0) {
            into.high(0).low(0).port(0);
        } else {
            into.high(Address.high(address)).low(Address.low(address)).port(Address.port(address));
        }
    }

    public static Grant grant(long box, long holder, PermitDecoder from) {
        return new Grant(
                box,
                from.term(),
                from.number(),
                holder,
                from.epoch(),
                from.segment(),
                from.startByUs(),
                from.lifeUs(),
                from.mint());
    }

    public static void write(Grant grant, PermitEncoder into) {
        into.term(grant.term())
                .number(grant.number())
                .epoch((short) grant.epoch())
                .segment(grant.segment())
                .startByUs(grant.startByUs())
                .lifeUs(grant.lifeUs())
                .mint(grant.mint());
    }
}
