package hearthcast.lab.sim;

import hearthcast.core.Home;
import hearthcast.core.cap.Reservations;
import hearthcast.core.catalog.Directory;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.origin.Origin;
import hearthcast.core.scheduler.Shard;
import hearthcast.protocol.Env;
import hearthcast.protocol.Tuning;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.transfer.Transport;
import org.jspecify.annotations.Nullable;

/** Hearthcast itself, under some tuning. */
public record ProductPolicy(String name, Tuning tuning) implements Policy {
    public static final ProductPolicy DEFAULT = new ProductPolicy("hearthcast", Tuning.DEFAULT);

    @Override
    public boolean leased() {
        return true;
    }

    @Override
    public boolean takesSlivers() {
        return true;
    }

    @Override
    public boolean startsFromPrediction() {
        return tuning.prediction();
    }

    @Override
    public boolean takesParts() {
        return true;
    }

    @Override
    public HomeCore home(
            Env env,
            Credentials me,
            Directory directory,
            Transport transport,
            Witness witness,
            Home.@Nullable Box box) {
        Home home = new Home(env, me, directory, transport, tuning, witness, box);
        return new HomeCore(home, home, home, home.counters());
    }

    @Override
    public ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys) {
        Shard shard = new Shard(env, region, index, directory, () -> keys, tuning);
        return new ShardCore(shard, shard.counters());
    }

    @Override
    public OriginCore origin(
            Env env, Directory directory, Keyring keys, EgressLimiter limiter, Reservations reservations) {
        Origin origin = new Origin(env, () -> keys, directory, limiter, reservations);
        return new OriginCore(origin, origin, origin::onPublished, origin.counters());
    }
}
