package hearthcast.lab.sim;

import hearthcast.core.Home;
import hearthcast.core.cap.Reservations;
import hearthcast.core.catalog.Directory;
import hearthcast.core.origin.EgressLimiter;
import hearthcast.lab.baseline.BaselineCounter;
import hearthcast.lab.baseline.Client;
import hearthcast.lab.baseline.PlainOrigin;
import hearthcast.lab.baseline.Seeder;
import hearthcast.lab.baseline.Surroundings;
import hearthcast.lab.baseline.SwarmPlayer;
import hearthcast.lab.baseline.Tactics;
import hearthcast.lab.baseline.Tracker;
import hearthcast.protocol.Counters;
import hearthcast.protocol.Env;
import hearthcast.protocol.Witness;
import hearthcast.protocol.auth.Credentials;
import hearthcast.protocol.auth.Keyring;
import hearthcast.protocol.transfer.Transport;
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
        SwarmPlayer player = new SwarmPlayer(new Client(around, me.id(), transport, witness, 0));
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
    public OriginCore origin(
            Env env, Directory directory, Keyring keys, EgressLimiter limiter, Reservations reservations) {
        Surroundings around = surroundings(env, directory);
        PlainOrigin origin = new PlainOrigin(around, limiter);
        return new OriginCore(origin, origin, origin::onPublished, around.counters());
    }

    private Surroundings surroundings(Env env, Directory directory) {
        return new Surroundings(env, directory, tactics, new Counters<>(BaselineCounter.class));
    }
}
