package hearthcast.core.wire;

import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.HomeCounter;
import hearthcast.core.Tuning;
import hearthcast.core.Witness;
import hearthcast.core.auth.Credentials;
import hearthcast.core.auth.HomeId;
import hearthcast.core.auth.Mac;
import hearthcast.core.catalog.Directory;
import java.util.List;
import org.agrona.sbe.MessageEncoderFlyweight;

/** What the parts of one home share: who it is, its surroundings, and its end of the datagram protocol. */
public record HomeLink(
        Env env, Credentials me, Directory directory, Tuning tuning, Witness witness, Counters<HomeCounter> counters) {
    /** Scratch space is per thread rather than per home, since a fleet runs many thousands of homes on one. */
    private static final ThreadLocal<Outbound> OUTBOUND = ThreadLocal.withInitial(Outbound::new);

    private static final ThreadLocal<Mac> MAC = ThreadLocal.withInitial(Mac::new);

    public long nowUs() {
        return env.nowUs();
    }

    public int region() {
        return HomeId.region(me.id());
    }

    /** The ring of this home's region. */
    public List<Long> shards() {
        return directory.topology().regions().get(region()).shards();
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
