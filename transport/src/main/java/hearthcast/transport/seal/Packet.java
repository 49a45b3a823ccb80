package hearthcast.transport.seal;

import hearthcast.protocol.auth.Ticket;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import javax.crypto.SecretKey;
import org.agrona.DirectBuffer;
import org.jspecify.annotations.Nullable;

/** A packet that is well formed but not yet authenticated. It is valid until its thread reads another. */
public final class Packet {
    static final int TRANSFER_AT = 8;
    static final int KIND_AT = 16;
    static final int NUMBER_AT = 17;
    static final int SALT_OR_TOKEN_AT = 21;
    static final int HEADER_BYTES = 29;

    /** The kind's byte has the protocol's version in its high half. */
    static final int FIRST_CODE = 1 << 4;

    /** What a packet adds to the data that it carries. */
    public static final int DATA_OVERHEAD_BYTES = HEADER_BYTES + Integer.BYTES + Gcm.TAG_BYTES;

    /** Over TCP. A datagram carries less. */
    public static final int MAX_DATA_BYTES = 16 << 10;

    public static final int MAX_BYTES = MAX_DATA_BYTES + DATA_OVERHEAD_BYTES;

    private static final PacketKind[] KINDS = PacketKind.values();
    private static final ThreadLocal<Packet> INBOUND = ThreadLocal.withInitial(Packet::new);

    private final ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final ByteBuffer body = ByteBuffer.allocate(MAX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final Gcm gcm = new Gcm();

    private Packet() {}

    /**
     * The home that a packet claims to be for. Negative for a core's datagram, which starts with a home's id where a
     * packet starts with its complement.
     */
    public static long addressee(DirectBuffer datagram, int length) {
        return length < HEADER_BYTES ? -1 : ~datagram.getLong(0, ByteOrder.LITTLE_ENDIAN);
    }

    /** What a well-formed packet claims to be. Unlike {@link #read}, this and {@link #transferOf} disturb no other packet. */
    public static PacketKind kindOf(DirectBuffer packet) {
        return KINDS[packet.getByte(KIND_AT) - FIRST_CODE];
    }

    public static long transferOf(DirectBuffer packet) {
        return packet.getLong(TRANSFER_AT, ByteOrder.LITTLE_ENDIAN);
    }

    /** Null if it is no packet of this version. */
    public static @Nullable Packet read(DirectBuffer datagram, int length) {
        if (length < HEADER_BYTES || length > MAX_BYTES) {
            return null;
        }
        int code = datagram.getByte(KIND_AT) - FIRST_CODE;
        if (code < 0
                || code >= KINDS.length
                || length < HEADER_BYTES + KINDS[code].clearBytes + KINDS[code].leastBodyBytes + Gcm.TAG_BYTES
                || datagram.getInt(NUMBER_AT, ByteOrder.LITTLE_ENDIAN) < 0) {
            return null;
        }
        Packet packet = INBOUND.get();
        datagram.getBytes(0, packet.bytes.clear().limit(length).array(), 0, length);
        return packet;
    }

    public PacketKind kind() {
        return KINDS[bytes.get(KIND_AT) - FIRST_CODE];
    }

    /** The holder's salt, which also names the transfer. */
    public long transfer() {
        return bytes.getLong(TRANSFER_AT);
    }

    public int number() {
        return bytes.getInt(NUMBER_AT);
    }

    /** From a source, its salt. From a holder, the token of the last challenge that it heard, or 0. */
    public long saltOrToken() {
        return bytes.getLong(SALT_OR_TOKEN_AT);
    }

    /** Only of an {@link PacketKind#OPEN}. */
    public Ticket ticket() {
        return Ticket.fromBytes(Arrays.copyOfRange(bytes.array(), HEADER_BYTES, HEADER_BYTES + Ticket.BYTES));
    }

    /** The body, or null if the packet is forged or the window has seen it. */
    @Nullable
    ByteBuffer open(SecretKey key, ReplayWindow seen) {
        if (!seen.isFresh(number()) || !gcm.open(key, number(), bytes, HEADER_BYTES + kind().clearBytes, body)) {
            return null;
        }
        seen.add(number());
        return body;
    }
}
