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

    /** How much less it adds with a {@link ShortHeader}. */
    static final int SHORTER_BY_BYTES = HEADER_BYTES - ShortHeader.BYTES;

    /** Over TCP. A datagram carries less. */
    public static final int MAX_DATA_BYTES = 16 << 10;

    public static final int MAX_BYTES = MAX_DATA_BYTES + DATA_OVERHEAD_BYTES;

    private static final PacketKind[] KINDS = PacketKind.values();
    private static final ThreadLocal<Packet> INBOUND = ThreadLocal.withInitial(Packet::new);

    private final ByteBuffer bytes = ByteBuffer.allocate(MAX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final ByteBuffer body = ByteBuffer.allocate(MAX_BYTES).order(ByteOrder.LITTLE_ENDIAN);
    private final Gcm gcm = new Gcm();
    private boolean isShort;
    private PacketKind kind = PacketKind.DATA;
    private int number;

    private Packet() {}

    /** A core's datagram starts with a home's id, and a packet with the complement of one or with a {@link ShortHeader}. */
    public static boolean isOne(DirectBuffer datagram, int length) {
        return length >= ShortHeader.BYTES + Gcm.TAG_BYTES && start(datagram) < 0;
    }

    /** What a well-formed packet claims to be. Unlike {@link #read}, this and {@link #transferOf} disturb no other packet. */
    public static PacketKind kindOf(DirectBuffer packet) {
        return KINDS[code(packet)];
    }

    /** As much of the transfer's name as every header has. */
    public static long transferOf(DirectBuffer packet) {
        return ShortHeader.transfer(
                packet.getLong(ShortHeader.is(start(packet)) ? 0 : TRANSFER_AT, ByteOrder.LITTLE_ENDIAN));
    }

    /** The transfer's whole name, or 0 if the header is short. */
    public static long wholeTransferOf(DirectBuffer packet) {
        return ShortHeader.is(start(packet)) ? 0 : packet.getLong(TRANSFER_AT, ByteOrder.LITTLE_ENDIAN);
    }

    /** Null if it is no packet of this version. */
    public static @Nullable Packet read(DirectBuffer datagram, int length) {
        if (length < ShortHeader.BYTES + Gcm.TAG_BYTES || length > MAX_BYTES) {
            return null;
        }
        int code = code(datagram);
        boolean isShort = ShortHeader.is(start(datagram));
        int number =
                isShort ? ShortHeader.number(start(datagram)) : datagram.getInt(NUMBER_AT, ByteOrder.LITTLE_ENDIAN);
        if (code < 0 || code >= KINDS.length || number < 0) {
            return null;
        }
        PacketKind kind = KINDS[code];
        if ((isShort && !kind.mayBeShort())
                || length < clearBytes(kind, isShort) + kind.leastBodyBytes + Gcm.TAG_BYTES) {
            return null;
        }
        Packet packet = INBOUND.get();
        packet.isShort = isShort;
        packet.kind = kind;
        packet.number = number;
        datagram.getBytes(0, packet.bytes.clear().limit(length).array(), 0, length);
        return packet;
    }

    private static long start(DirectBuffer datagram) {
        return datagram.getLong(0, ByteOrder.LITTLE_ENDIAN);
    }

    private static int code(DirectBuffer packet) {
        long start = start(packet);
        return ShortHeader.is(start) ? ShortHeader.code(start) : packet.getByte(KIND_AT) - FIRST_CODE;
    }

    private static int clearBytes(PacketKind kind, boolean isShort) {
        return isShort ? ShortHeader.BYTES : HEADER_BYTES + kind.clearBytes;
    }

    public PacketKind kind() {
        return kind;
    }

    /** The holder's salt, which also names the transfer. A short header has only its low half. */
    public long transfer() {
        return isShort ? ShortHeader.transfer(bytes.getLong(0)) : bytes.getLong(TRANSFER_AT);
    }

    /** Only opening it tells for certain. */
    public boolean mayBeOf(long transfer) {
        return transfer() == (isShort ? ShortHeader.transfer(transfer) : transfer);
    }

    public int number() {
        return number;
    }

    /** From a source, its salt, or 0 with a short header. From a holder, the token of the last challenge that it heard, or 0. */
    public long saltOrToken() {
        return isShort ? 0 : bytes.getLong(SALT_OR_TOKEN_AT);
    }

    /** Only of an {@link PacketKind#OPEN}. */
    public Ticket ticket() {
        return Ticket.fromBytes(Arrays.copyOfRange(bytes.array(), HEADER_BYTES, HEADER_BYTES + Ticket.BYTES));
    }

    /** The body, or null if the packet is forged or the window has seen it. */
    @Nullable
    ByteBuffer open(SecretKey key, ReplayWindow seen) {
        if (!seen.isFresh(number()) || !gcm.open(key, number(), bytes, clearBytes(kind, isShort), body)) {
            return null;
        }
        seen.add(number());
        return body;
    }
}
