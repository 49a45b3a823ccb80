package hearthcast.protocol.wire;

import hearthcast.protocol.Env;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.message.HelloDecoder;
import hearthcast.protocol.message.WelcomeEncoder;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A server's end of the datagram protocol: it can open what any home sealed, and seal for any home. */
public final class ServerLink {
    /** IPv6 and UDP. */
    public static final int HEADER_BYTES = 48;

    private final Env env;
    private final Supplier<Keyring> keys;
    private final Inbound inbound = new Inbound();
    private final Outbound outbound = new Outbound();
    private final Mac senderMac = new Mac();
    private final Mac mac = new Mac();
    private final WelcomeEncoder welcome = new WelcomeEncoder();
    private long sender;
    private long bytesToHomes;

    public ServerLink(Env env, Supplier<Keyring> keys) {
        this.env = env;
        this.keys = keys;
    }

    public boolean open(DirectBuffer datagram, int length, long from) {
        sender = from;
        return inbound.open(datagram, length, keys.get(), senderMac);
    }

    /** The datagram opened last. */
    public Inbound inbound() {
        return inbound;
    }

    /** The address that it came from. */
    public long sender() {
        return sender;
    }

    public Keyring keyring() {
        return keys.get();
    }

    public <M extends MessageEncoderFlyweight> M begin(M message) {
        return outbound.begin(message);
    }

    /** Answers the datagram opened last. */
    public void reply(MessageEncoderFlyweight message) {
        count(inbound.home(), message);
        outbound.send(env, sender, message, inbound.home(), inbound.epoch(), senderMac);
    }

    /** The same, from another port. */
    private void replyAside(MessageEncoderFlyweight message) {
        count(inbound.home(), message);
        env.sendAside(
                sender, outbound.datagram(), outbound.seal(message, inbound.home(), inbound.epoch(), senderMac, 0));
    }

    /** Using the key of the home that sent the datagram opened last. */
    public Mac senderMac() {
        return senderMac;
    }

    /** For a caller whose {@code homeMac} is using the home's key already. */
    public void send(long address, long home, int epoch, Mac homeMac, MessageEncoderFlyweight message) {
        count(home, message);
        outbound.send(env, address, message, home, epoch, homeMac);
    }

    /** Answers the datagram opened last, which is a {@code Hello}, with where it was seen from. */
    public void welcome(HelloDecoder hello, long stampUs, long cookie) {
        begin(welcome).clockUs(hello.clockUs()).server(hello.server()).cookie(cookie);
        Fields.write(sender, welcome.stampUs(stampUs).wallMs(env.wallMs()).seen());
        if (hello.aside() != 0) {
            replyAside(welcome.aside((short) 1));
        }
        reply(welcome.aside((short) 0));
    }

    /** Sends nothing if the epoch has been retired. */
    public void send(long address, long home, int epoch, MessageEncoderFlyweight message) {
        if (mac.useHomeKey(keys.get(), epoch, home)) {
            send(address, home, epoch, mac, message);
        }
    }

    public void sendToServer(long address, MessageEncoderFlyweight message) {
        send(address, HomeId.SERVER, keys.get().currentEpoch(), message);
    }

    /** All that it has sent them, with headers. */
    public long bytesToHomes() {
        return bytesToHomes;
    }

    private void count(long home, MessageEncoderFlyweight message) {
        bytesToHomes += home == HomeId.SERVER ? 0 : wireBytes(message);
    }

    public static int wireBytes(MessageEncoderFlyweight message) {
        return HEADER_BYTES + Outbound.OVERHEAD_BYTES + message.encodedLength();
    }
}
