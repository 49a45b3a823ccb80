package hearthcast.core.wire;

import hearthcast.core.Env;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Keyring;
import hearthcast.core.auth.Mac;
import java.util.function.Supplier;
import org.agrona.DirectBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** A server's end of the datagram protocol: it can open what any home sealed, and seal for any home. */
public final class ServerLink {
    private final Env env;
    private final Supplier<Keyring> keys;
    private final Inbound inbound = new Inbound();
    private final Outbound outbound = new Outbound();
    private final Mac senderMac = new Mac();
    private final Mac mac = new Mac();
    private long sender;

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
        outbound.send(env, sender, message, inbound.home(), inbound.epoch(), senderMac);
    }

    /** Sends nothing if the epoch has been retired. */
    public void send(long address, long home, int epoch, MessageEncoderFlyweight message) {
        if (mac.useHomeKey(keys.get(), epoch, home)) {
            outbound.send(env, address, message, home, epoch, mac);
        }
    }

    public void sendToServer(long address, MessageEncoderFlyweight message) {
        send(address, HomeId.SERVER, keys.get().currentEpoch(), message);
    }
}
