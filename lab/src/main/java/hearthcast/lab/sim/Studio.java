package hearthcast.lab.sim;

import hearthcast.lab.record.Recorder;
import hearthcast.lab.sim.net.Lane;
import hearthcast.lab.sim.net.Lanes;
import hearthcast.lab.sim.net.Network;
import hearthcast.lab.sim.net.Transfers;
import hearthcast.lab.world.BoxLife;
import hearthcast.lab.world.World;
import hearthcast.protocol.auth.Key;
import hearthcast.protocol.auth.Keyring;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;

/** What every part of one simulation shares. */
final class Studio {
    /** Servers and boxes start this long before the first request, since a box that has just started lends nothing. */
    static final long BOOT_US = -30_000_000;

    private static final BoxLife UNEVENTFUL = new BoxLife(List.of(), List.of(), List.of());

    final World world;
    final Policy policy;
    final LaneLayout layout;
    final Lanes lanes;
    final Network network;
    final Transfers transfers;
    final Keyring keys;
    final List<Desk> desks;

    /** Each home's life, fixed before the run so that any lane may read it. */
    final BoxLife[] lives;

    Studio(World world, Policy policy, LaneLayout layout, Lanes lanes, Transfers.Stock stock) {
        this.world = world;
        this.policy = policy;
        this.layout = layout;
        this.lanes = lanes;
        network = new Network(world, lanes, home -> lane(layout.laneOfHome(home)));
        transfers = new Transfers(world, network, stock);
        long seed = world.scenario().seed();
        keys = new Keyring(Map.of(0, new Key(seed, ~seed)), 0, Set.of());
        desks = IntStream.range(0, layout.homeLanes())
                .mapToObj(number -> new Desk(world, lane(number)))
                .toList();
        lives = new BoxLife[world.homes()];
        Arrays.setAll(lives, home -> {
            BoxLife life = home < world.boxes() ? world.life(home) : UNEVENTFUL;
            return life.equals(UNEVENTFUL) ? UNEVENTFUL : life;
        });
    }

    Lane lane(int number) {
        return lanes.all().get(number);
    }

    /** For use between windows. */
    Recorder recorder() {
        return lane(0).recorder();
    }
}
