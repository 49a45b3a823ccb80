package hearthcast.core.reach;

import hearthcast.core.catalog.Region;
import hearthcast.core.link.HomeLink;
import hearthcast.protocol.Address;
import hearthcast.protocol.Scatter;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongConsumer;

/**
 * Finds the public port that other homes see, when it is no longer the one that the shard sees.
 *
 * <p>A bare Linux router that hears from a peer before the home has sent to it gives that flow another port, and then
 * every later flow too, since it copies the newest. The flow to the shard keeps the old one. So after a punch has gone
 * unanswered, the home greets that shard and a witness: a server that it has no flow to.
 */
final class PeerPort {
    /** Linux forgets a flow of one exchange in 30 s. A witness is then new again, and an idle router is back on its port. */
    private static final long FORGOTTEN_US = 35_000_000;

    private static final int MOST_CHECKS_IN_THAT_TIME = 4;
    private static final long RETRY_US = 1_000_000;
    private static final int TRIES = 3;
    private static final long NEVER = Long.MAX_VALUE;

    private final HomeLink link;
    private final LongConsumer greet;
    private int port;
    private int checks;
    private int triesLeft;
    private long dueUs = NEVER;
    private long mayCheckUs;
    private long beganUs;
    private long shard;
    private long witness;
    private long seenByShard;
    private long seenByWitness;

    PeerPort(HomeLink link, LongConsumer greet) {
        this.link = link;
        this.greet = greet;
    }

    /** 0 if it is the one that the shard sees. */
    int port() {
        return port;
    }

    void onUnanswered(long introducer) {
        if (triesLeft == 0) {
            shard = introducer;
            dueUs = Math.min(dueUs, Math.max(link.nowUs(), mayCheckUs));
            link.env().wakeAt(dueUs);
        }
    }

    void forget() {
        port = 0;
        witness = 0;
        triesLeft = 0;
        dueUs = NEVER;
    }

    /** Returns when it next has to. */
    long onWake(long nowUs) {
        if (nowUs >= dueUs && (triesLeft > 0 || begin(nowUs))) {
            greet.accept(shard);
            greet.accept(witness);
            dueUs = --triesLeft > 0 ? nowUs + RETRY_US : nextCheckUs(nowUs);
        }
        return dueUs;
    }

    /** Returns whether this completes a check. */
    boolean onWelcome(long server, long greetedUs, long seen) {
        if (witness == 0 || greetedUs < beganUs) {
            return false;
        }
        seenByShard = server == shard ? seen : seenByShard;
        seenByWitness = server == witness ? seen : seenByWitness;
        if (seenByShard == 0 || seenByWitness == 0) {
            return false;
        }
        boolean strayed = seenByWitness != seenByShard && Address.sameHost(seenByWitness, seenByShard);
        port = strayed ? Address.port(seenByWitness) : 0;
        witness = 0;
        triesLeft = 0;
        dueUs = nextCheckUs(link.nowUs());
        // At once, so that a box tells its shard.
        link.env().wakeAt(link.nowUs());
        return true;
    }

    private long nextCheckUs(long nowUs) {
        return port == 0 ? NEVER : nowUs + FORGOTTEN_US;
    }

    private boolean begin(long nowUs) {
        List<Long> witnesses = new ArrayList<>(link.directory().topology().origins());
        for (Region region : link.directory().topology().regions()) {
            witnesses.addAll(region.equals(link.ownRegion()) ? List.of() : region.shards());
        }
        if (witnesses.isEmpty()) {
            forget();
            return false;
        }
        witness = witnesses.get(Math.floorMod(Scatter.mix(link.me().id()) + checks++, witnesses.size()));
        mayCheckUs = nowUs + FORGOTTEN_US / Math.min(witnesses.size(), MOST_CHECKS_IN_THAT_TIME);
        beganUs = nowUs;
        seenByShard = 0;
        seenByWitness = 0;
        triesLeft = TRIES;
        return true;
    }
}
