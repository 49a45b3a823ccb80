package hearthcast.core.link;

import hearthcast.core.catalog.Directory;
import hearthcast.core.catalog.Region;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.HomeCounter;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.HomeId;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Mac;
import hearthcast.protocol.wire.Outbound;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;
import org.agrona.sbe.MessageEncoderFlyweight;

/** What the parts of one home share: who it is, its surroundings, and its end of the datagram protocol. */
public record HomeLink(
        Env env,
        Credentials me,
        Directory directory,
        Tuning tuning,
        Witness witness,
        Counters<HomeCounter> counters,
        Residence residence) {
    /** Scratch space is per thread rather than per home, since a fleet runs many thousands of homes on one. */
    private static final ThreadLocal<Outbound> OUTBOUND = ThreadLocal.withInitial(Outbound::new);

    private static final DirectBuffer NOTHING = new UnsafeBuffer(new byte[1]);
    private static final ThreadLocal<Mac> MAC = ThreadLocal.withInitial(Mac::new);

    public HomeLink(
            Env env,
            Credentials me,
            Directory directory,
            Tuning tuning,
            Witness witness,
            Counters<HomeCounter> counters) {
        this(env, me, directory, tuning, witness, counters, new Residence());
    }

    public long nowUs() {
        return env.nowUs();
    }

    public int region() {
        return residence.region(
                HomeId.region(me.id()), directory.topology().regions().size(), nowUs());
    }

    public Region ownRegion() {
        return directory.topology().regions().get(region());
    }

    /** The address of the shard in this home's region that is the key's first, second or later choice. */
    public long shard(long key, int rank) {
        Region own = ownRegion();
        return own.shards().get(own.choice(key, rank));
    }

    /** Using this key, until the next call from any home. */
    public Mac mac(Key key) {
        return MAC.get().use(key);
    }

    /**
     * Sends to another home, under the key of a grant between the two.
     *
     * @param leastBytes what it is padded to
     */
    public void sendToPeer(long address, long peer, Key key, MessageEncoderFlyweight message, int leastBytes) {
        Outbound outbound = OUTBOUND.get();
        env.send(address, outbound.datagram(), outbound.seal(message, peer, 0, mac(key), leastBytes));
    }

    /** Opens this home's router to an address, or keeps it open, with a datagram that goes no further. */
    public void openTo(long address) {
        env.sendNear(address, NOTHING, 1);
    }

    /** The same for a home's two addresses, of which the second may be 0. */
    public void openTo(long address, long alternate) {
        openTo(address);
        if (alternate != 0) {
            openTo(alternate);
        }
    }

    /** Using this home's key, until the next call from any home. */
    public Mac mac() {
        return MAC.get().use(me.key());
    }

    public <M extends MessageEncoderFlyweight> M begin(M message) {
        return OUTBOUND.get().begin(message);
    }

    public void send(long address, MessageEncoderFlyweight message) {
        sendPadded(address, message, 0);
    }

    public void sendPadded(long address, MessageEncoderFlyweight message, int leastBytes) {
        OUTBOUND.get().sendPadded(env, address, message, me.id(), me.epoch(), mac(), leastBytes);
    }
}
