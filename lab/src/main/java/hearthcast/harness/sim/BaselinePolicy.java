package hearthcast.harness.sim;

import hearthcast.core.Counters;
import hearthcast.core.Env;
import hearthcast.core.Home;
import hearthcast.core.Witness;
import hearthcast.core.auth.Credentials;
import hearthcast.core.auth.Keyring;
import hearthcast.core.catalog.Directory;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.core.transfer.Transport;
import hearthcast.harness.baseline.BaselineCounter;
import hearthcast.harness.baseline.Client;
import hearthcast.harness.baseline.PlainOrigin;
import hearthcast.harness.baseline.Player;
import hearthcast.harness.baseline.Seeder;
import hearthcast.harness.baseline.Surroundings;
import hearthcast.harness.baseline.Tactics;
import hearthcast.harness.baseline.Tracker;
import org.jspecify.annotations.Nullable;

/** A rival design, on the same world, warm caches and origin limiter as Hearthcast. */
record BaselinePolicy(String name, Tactics tactics) implements Policy {
    @Override
    public boolean leased() {
        return false;
    }

    @Override
    public HomeCore home(
            Env env,
            Credentials me,
            Directory directory,
            Transport transport,
            Witness witness,
            Home.@Nullable Box box) {
        Surroundings around = surroundings(env, directory);
        Player player = new Player(new Client(around, me.id(), transport, witness, 0));
        if (box == null) {
            return new HomeCore(player, player, (_, _, _, _) -> null, around.counters());
        }
        Seeder seeder = new Seeder(
                new Client(around, me.id(), transport, witness, box.offer().uplinkBytesPerS()), box);
        return new HomeCore(seeder, player, seeder, around.counters());
    }

    @Override
    public ShardCore shard(Env env, int region, int index, Directory directory, Keyring keys) {
        Surroundings around = surroundings(env, directory);
        return new ShardCore(
                new Tracker(
                        around,
                        directory.topology().regions().get(region).shards().get(index)),
                around.counters());
    }

    @Override
    public OriginCore origin(Env env, Directory directory, Keyring keys, EgressLimiter limiter) {
        Surroundings around = surroundings(env, directory);
        PlainOrigin origin = new PlainOrigin(around, limiter);
        return new OriginCore(origin, origin, origin::onPublished, around.counters());
    }

    private Surroundings surroundings(Env env, Directory directory) {
        return new Surroundings(env, directory, tactics, new Counters<>(BaselineCounter.class));
    }
}
