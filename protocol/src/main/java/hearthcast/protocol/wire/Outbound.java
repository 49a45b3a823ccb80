package hearthcast.protocol.wire;

import hearthcast.protocol.Env;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.EnvelopeEncoder;
import hearthcast.protocol.message.MessageHeaderEncoder;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** Builds and seals one datagram at a time in a reused buffer. One thread owns an instance. */
public final class Outbound {
    /** With IPv6's and UDP's headers, 1,280 bytes, which every path carries. Many drop a larger packet without a word. */
    public static final int MAX_BYTES = 1_232;

    static final int HEADER_AT = EnvelopeEncoder.BLOCK_LENGTH;
    static final int BODY_AT = HEADER_AT + MessageHeaderEncoder.ENCODED_LENGTH;

    /** What the envelope, header and MAC add to a message. */
    public static final int OVERHEAD_BYTES = BODY_AT + Long.BYTES;

    private final UnsafeBuffer buffer = new UnsafeBuffer(new byte[MAX_BYTES]);
    private final EnvelopeEncoder envelope = new EnvelopeEncoder().wrap(buffer, 0);
    private final MessageHeaderEncoder header = new MessageHeaderEncoder().wrap(buffer, HEADER_AT);

    /** Points the encoder at the buffer; fill it in, then send it. */
    public <M extends MessageEncoderFlyweight> M begin(M message) {
        header.blockLength(message.sbeBlockLength())
                .templateId(message.sbeTemplateId())
                .schemaId(message.sbeSchemaId())
                .version(message.sbeSchemaVersion());
        message.wrap(buffer, BODY_AT);
        return message;
    }

    /** Seals the message with the home's key, which {@code mac} must be using, and sends it. */
    public void send(Env env, long to, MessageEncoderFlyweight message, long home, int epoch, Mac mac) {
        sendPadded(env, to, message, home, epoch, mac, 0);
    }

    /** The same, padded to at least {@code leastBytes} so that the reply need not be larger than the request. */
    public void sendPadded(
            Env env, long to, MessageEncoderFlyweight message, long home, int epoch, Mac mac, int leastBytes) {
        env.send(to, buffer, seal(message, home, epoch, mac, leastBytes));
    }

    /** The datagram that was sealed last. */
    public DirectBuffer datagram() {
        return buffer;
    }

    /** Returns the datagram's length. */
    public int seal(MessageEncoderFlyweight message, long home, int epoch, Mac mac, int leastBytes) {
        int sealed = BODY_AT + message.encodedLength();
        envelope.home(home).epoch((short) epoch).sealedBytes(sealed);
        buffer.putLong(sealed, mac.of(buffer, sealed));
        int length = sealed + Long.BYTES;
        if (length < leastBytes) {
            buffer.setMemory(length, leastBytes - length, (byte) 0);
        }
        return Math.max(length, leastBytes);
    }
}
