package hearthcast.lab.sim;

import hearthcast.core.Home;
import hearthcast.core.cap.Reservations;
import hearthcast.core.catalog.Directory;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.viewer.Viewer;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.Node;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.transfer.Source;
import hearthcast.protocol.transfer.Transport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Builds the cores that a simulation runs. Every policy gets the same world, network, caches and origin limiter. */
public interface Policy {
    /** What runs in a home. A viewer's home is never asked to be a source. */
    record HomeCore(Node node, Viewer viewer, Source source, Counters<?> counters) {}

    record ShardCore(Node node, Counters<?> counters) {}

    /** {@code onPublished} hears the key of each new live segment, and of the newest ones after a restart. */
    record OriginCore(Node node, Source source, LongConsumer onPublished, Counters<?> counters) {}

    String name();

    /** Whether it uses leases and receipts at all. Only then do its schedulers' datagrams count under the cap. */
    boolean leased();

    /** Whether its boxes can serve slivers. Otherwise their warm caches have whole copies in the same space. */
    default boolean takesSlivers() {
        return false;
    }

    /** Whether its warm caches are placed by when boxes are away by habit. Rivals are given that for free. */
    default boolean startsFromPrediction() {
        return true;
    }

    /** Whether its viewers can play a channel that comes in parts. */
    default boolean takesParts() {
        return false;
    }

    /** Called on every start of a home. {@code box} is its disk, or null for a viewer. */
    HomeCore home(
            Env env, Credentials me, Directory directory, Transport transport, Witness witness, Home.@Nullable Box box);

    /** Called on every start of a scheduler, for each of its places in the region's ring. */
    ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys);

    /** Called on every start of the origin. The simulator paces its bytes through {@code limiter}. */
    OriginCore origin(Env env, Directory directory, Keyring keys, EgressLimiter limiter, Reservations reservations);
}
