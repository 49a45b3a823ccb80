package hearthcast.protocol.wire;

import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.EnvelopeDecoder;
import hearthcast.protocol.message.MessageHeaderDecoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageDecoderFlyweight;

/**
 * Checks one datagram at a time and exposes its message. One thread owns an instance.
 *
 * <p>An enrolled home can still seal nonsense: decoders then throw {@link IndexOutOfBoundsException} or, for an unknown
 * enum value, {@link IllegalArgumentException}. Callers count both as malformed.
 */
public final class Inbound {
    /** Released boxes send batches of receipts that are longer than {@link Outbound#MAX_BYTES}. */
    private static final int MAX_BYTES = 1_400;

    private final UnsafeBuffer sealed = new UnsafeBuffer(new byte[0]);
    private final EnvelopeDecoder envelope = new EnvelopeDecoder();
    private final MessageHeaderDecoder header = new MessageHeaderDecoder();
    private long seal;

    /** The home that a datagram claims to be from or for, unchecked, or -1. Lets many homes share a socket. */
    public static long claimedHome(DirectBuffer datagram, int length) {
        return length < Outbound.OVERHEAD_BYTES ? -1 : datagram.getLong(EnvelopeDecoder.homeEncodingOffset());
    }

    /** The same for its {@link #type}. */
    public static int claimedType(DirectBuffer datagram, int length) {
        return length < Outbound.OVERHEAD_BYTES
                ? -1
                : Short.toUnsignedInt(
                        datagram.getShort(Outbound.HEADER_AT + MessageHeaderDecoder.templateIdEncodingOffset()));
    }

    /** For servers. On success {@code mac} is left using the sender's key, ready to seal a reply. */
    public boolean open(DirectBuffer datagram, int length, Keyring keyring, Mac mac) {
        return frame(datagram, length)
                && !keyring.isRevoked(home())
                && mac.useHomeKey(keyring, epoch(), home())
                && isSealed(mac);
    }

    /** For homes. */
    public boolean open(DirectBuffer datagram, int length, Credentials own, Mac mac) {
        return frame(datagram, length) && home() == own.id() && isSealed(mac.use(own.key()));
    }

    public long home() {
        return envelope.home();
    }

    public int epoch() {
        return envelope.epoch();
    }

    /** The {@code TEMPLATE_ID} of the message's decoder. */
    public int type() {
        return header.templateId();
    }

    /** Points the decoder at the message. It is valid as long as the datagram is. */
    public <M extends MessageDecoderFlyweight> M read(M message) {
        return read(message, message.sbeBlockLength());
    }

    /** The same for a message whose last fields some senders lack. {@link #hasBlock} tells whether they are there. */
    public <M extends MessageDecoderFlyweight> M read(M message, int leastBlockBytes) {
        if (header.blockLength() < leastBlockBytes && header.version() >= message.sbeSchemaVersion()) {
            throw new IndexOutOfBoundsException("message shorter than its schema");
        }
        sealed.boundsCheck(Outbound.BODY_AT, header.blockLength());
        message.wrap(sealed, Outbound.BODY_AT, header.blockLength(), header.version());
        return message;
    }

    /** Exposes the message <em>without</em> checking its seal. False if the datagram is not one of this protocol, or fails {@link Shapes}. */
    public boolean frame(DirectBuffer datagram, int length) {
        if (length < Outbound.OVERHEAD_BYTES || length > MAX_BYTES) {
            return false;
        }
        int sealedBytes =
                envelope.wrap(datagram, 0, EnvelopeDecoder.BLOCK_LENGTH, 0).sealedBytes();
        if (sealedBytes < Outbound.BODY_AT || sealedBytes + Long.BYTES > length) {
            return false;
        }
        sealed.wrap(datagram, 0, sealedBytes);
        seal = datagram.getLong(sealedBytes);
        return home() >= 0
                && header.wrap(sealed, Outbound.HEADER_AT).schemaId() == MessageHeaderDecoder.SCHEMA_ID
                && Shapes.isWhole(type(), sealed, header.blockLength());
    }

    /** The version of the schema that the sender speaks. */
    public int version() {
        return header.version();
    }

    /** Whether the framed message has a block of at least this length, so that reading its fields cannot fail. */
    public boolean hasBlock(int bytes) {
        return header.blockLength() >= bytes && Outbound.BODY_AT + header.blockLength() <= sealed.capacity();
    }

    /** Whether the datagram that was framed last is sealed with the key that {@code mac} is using. */
    public boolean isSealed(Mac mac) {
        return mac.of(sealed, sealed.capacity()) == seal;
    }
}
