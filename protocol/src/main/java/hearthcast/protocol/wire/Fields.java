package hearthcast.protocol.wire;

import hearthcast.protocol.Address;
import hearthcast.protocol.auth.Grant;
import hearthcast.protocol.message.AnswerDecoder;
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
    public static final int TIPPED = 8;

    /** In a beat, in place of a porter's address. */
    public static final long STILL_LODGING = -1;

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

    /** Of a grant's box. */
    public static long address(AnswerDecoder.GrantsDecoder grant) {
        EndpointDecoder at = grant.address();
        return (grant.open() & TIPPED) == 0 ? address(at) : Address.of((int) at.low(), at.port());
    }

    /** A full answer has no byte to spare, so these go where an IPv4 address leaves room. */
    public static void writeTipped(long box, long porter, long veil, EndpointEncoder into) {
        into.high(porter << Short.SIZE | veil >>> Integer.SIZE)
                .low(veil << Integer.SIZE | Integer.toUnsignedLong(Address.ipv4(box)))
                .port(Address.port(box));
    }

    /** 0 unless the holder has to carry the grant's tip. */
    public static long porter(AnswerDecoder.GrantsDecoder grant) {
        return (grant.open() & TIPPED) == 0 ? 0 : grant.address().high() >>> Short.SIZE;
    }

    public static long veil(AnswerDecoder.GrantsDecoder grant) {
        return (grant.address().high() & 0xffff) << Integer.SIZE
                | grant.address().low() >>> Integer.SIZE;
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
